package roles

import "github.com/spanfold/spanfold/internal/state"

// DefaultedRetention says which fields of Limits.Retention hold a default, because the operator has not set them.
type DefaultedRetention struct{ Traces, Spans, Results bool }

// inheritRetention raises each defaulted retention of a worker to the cluster's, which includes that of the
// worker's previous process. A restart that omits a flag therefore deletes nothing: only an explicit value shortens it.
func inheritRetention(environment *state.Environment, defaulted DefaultedRetention) error {
	if defaulted == (DefaultedRetention{}) || !environment.Self.HasRole(state.RoleWorker) {
		return nil
	}
	snapshot, err := environment.NewReader().Read(state.KindNode.Range())
	if err != nil {
		return err
	}
	own, current := &environment.Self.Retention, snapshot.FindRetention()
	if defaulted.Traces {
		own.TraceRetention = max(own.TraceRetention, current.TraceRetention)
	}
	if defaulted.Spans {
		own.SpanRetention = max(own.SpanRetention, current.SpanRetention)
	}
	if defaulted.Results {
		own.ResultRetention = max(own.ResultRetention, current.ResultRetention)
	}
	return nil
}

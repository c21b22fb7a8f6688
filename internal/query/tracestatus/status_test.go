package tracestatus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func newSnapshot(sampleRatio float64, gaps ...*state.Gap) *state.Snapshot {
	return &state.Snapshot{
		Settings: state.Settings{SampleRatio: sampleRatio, PartitionCount: 1, TraceMemory: 10 * time.Second},
		Cursors:  state.Cursors{Store: []state.StoreCursor{{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: decide.RestoredCut}}}}}},
		Gaps:     gaps,
	}
}

func TestSampledTracePendingInBackupIsNotCalledExpired(t *testing.T) {
	summary := decide.Summary{LastCut: decide.RestoredCut, SpanCount: 2, KeepReason: traceblock.ReasonSample, WasPendingInBackup: true}
	evidence := Evidence{id: otlp.TraceID{1}, summary: &summary, admittedCount: 1}
	actual := evidence.compareCounts(newSnapshot(1), &state.View{}).Reasons
	if expected := []string{api.ReasonBackupGap}; !slices.Equal(actual, expected) {
		t.Errorf("the reasons are %v, expected %v", actual, expected)
	}
}

const firstSeen, retentionSeconds = 5000, 1000

func TestVerifiedSinceIsTheEndOfTheUnindexedPast(t *testing.T) {
	for name, testCase := range map[string]struct {
		indexedSince int64
		gaps         []*state.Gap
		expected     int64
	}{
		"always indexed":               {1, nil, 0},
		"worker without an index":      {0, nil, 4990},
		"trace before the upgrade":     {6000, nil, 4990},
		"trace after the upgrade":      {4500, nil, 4490},
		"upgrade before the retention": {3900, nil, 0},
		"trace after a gap":            {1, []*state.Gap{{End: 4700, IndexedSince: 1}, {End: 4200}}, 4700},
		"gap before the retention":     {1, []*state.Gap{{End: 4000}}, 0},
		"restored with its index":      {1, []*state.Gap{{End: 6000, IndexedSince: 1}}, 0},
		"restored without an index":    {1, []*state.Gap{{End: 6000}, {End: 7000, IndexedSince: 1}}, 4990},
	} {
		summary := &decide.Summary{FirstSeen: firstSeen, IndexedSince: testCase.indexedSince}
		actual := findVerifiedSince(newSnapshot(0, testCase.gaps...), summary, retentionSeconds)
		if actual != testCase.expected {
			t.Errorf("%s: verified_since is %d, expected %d", name, actual, testCase.expected)
		}
	}
}

// emptyStore is a metadata store without keys, whose reads return err.
type emptyStore struct {
	meta.Store
	err error
}

func (store emptyStore) Read(...meta.Range) ([]meta.Entry, meta.Revision, error) {
	return nil, 1, store.err
}

func TestTraceWithoutProofIsNotComplete(t *testing.T) {
	newSummary := func(indexedSince int64) *decide.Summary {
		return &decide.Summary{LastCut: 1, FirstSeen: firstSeen, IndexedSince: indexedSince}
	}
	for name, testCase := range map[string]struct {
		summary         *decide.Summary
		hasAdmittedRoot bool
		catalogErr      error
		expected        string
	}{
		"admitted root, upgraded cluster": {newSummary(4500), true, nil, "complete[] 4490"},
		"rejected root, upgraded cluster": {newSummary(4500), false, nil, "incomplete[unverified] 0"},
		"rejected root, whole index":      {newSummary(1), false, nil, "complete[] 0"},
		"unreadable catalog":              {newSummary(1), true, errors.New("timeout"), "incomplete[unverified] 0"},
		"no answer from decide":           {nil, true, nil, "incomplete[unverified] 0"},
	} {
		snapshot := newSnapshot(0)
		environment := &state.Environment{
			Settings: snapshot.Settings, Meta: emptyStore{err: testCase.catalogErr}, Scheduler: platform.NewSystemScheduler(),
		}
		environment.View.Update(&state.View{
			TraceRetentionSeconds: retentionSeconds, ExpiredBefore: firstSeen - retentionSeconds,
		})
		evidence := NewEvidence(otlp.TraceID{1}, testCase.summary)
		evidence.hasRoot, evidence.hasAdmittedRoot = true, testCase.hasAdmittedRoot
		checker := NewChecker(environment, object.NewClient(environment, nil))
		statuses, err := checker.ComputeStatuses(snapshot, []Evidence{evidence})
		actual := fmt.Sprint(statuses[0].Status, statuses[0].Reasons, statuses[0].VerifiedSince)
		if actual != testCase.expected || !errors.Is(err, testCase.catalogErr) {
			t.Errorf("%s: the status is %q (%v), expected %q (%v)", name, actual, err, testCase.expected, testCase.catalogErr)
		}
	}
}

func TestCompleteTraceCoversNoLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		loss     state.Loss
		expected string
	}{
		"loss before the retention": {state.Loss{Start: 3000, End: 4000}, "complete[] 0"},
		"earlier loss":              {state.Loss{Start: 3000, End: 4500}, "complete[] 4500"},
		"overlapping loss":          {state.Loss{Start: 3000, End: 6000}, "incomplete[data_loss] 0"},
		"later loss":                {state.Loss{Start: 7000, End: 8000}, "incomplete[unverified] 0"},
		"later loss without an end": {state.Loss{Start: 7000, End: state.OpenEnd}, "incomplete[unverified] 0"},
		"blocks, intact summary":    {state.Loss{Cause: state.LossOfBlocks, End: 6000}, "complete[] 0"},
	} {
		for _, sampleRatio := range []float64{0, 1} {
			snapshot := newSnapshot(sampleRatio)
			snapshot.AddLoss(&testCase.loss)
			environment := &state.Environment{
				Settings: snapshot.Settings, Meta: emptyStore{}, Scheduler: platform.NewSystemScheduler(),
			}
			environment.View.Update(&state.View{TraceRetentionSeconds: retentionSeconds})
			evidence := Evidence{
				id:            otlp.TraceID{1},
				summary:       &decide.Summary{FirstSeen: firstSeen, IndexedSince: 1, LastCut: 1, SpanCount: 1},
				admittedCount: 1, hasRoot: true, hasAdmittedRoot: true,
				rootStart: firstSeen, firstWindow: firstSeen, lastWindow: firstSeen,
			}
			checker := NewChecker(environment, object.NewClient(environment, nil))
			statuses, err := checker.ComputeStatuses(snapshot, []Evidence{evidence})
			actual := fmt.Sprint(statuses[0].Status, statuses[0].Reasons, statuses[0].VerifiedSince)
			if actual != testCase.expected || err != nil {
				t.Errorf("%s, sampleRatio=%v: the status is %q (%v), expected %q", name, sampleRatio, actual, err, testCase.expected)
			}
		}
	}
}

// The lost writes may have had a sample rule or a ratio that folded the trace's earlier spans.
func TestSampledTraceNeedsItsRootAfterLossOfMetadata(t *testing.T) {
	for cause, expected := range map[state.LossCause]string{state.LossOfMetadata: "incomplete[root_missing]", state.LossOfStream: "complete[]"} {
		snapshot := newSnapshot(1)
		snapshot.AddLoss(&state.Loss{Cause: cause, Start: 3000, End: 4500})
		evidence := Evidence{
			id: otlp.TraceID{1}, admittedCount: 1, rootStart: firstSeen, firstWindow: firstSeen, lastWindow: firstSeen,
			summary: &decide.Summary{FirstSeen: firstSeen, IndexedSince: 1, LastCut: 1, SpanCount: 1, KeepReason: traceblock.ReasonSample},
		}
		if trace := evidence.compareCounts(snapshot, &state.View{}); fmt.Sprint(trace.Status, trace.Reasons) != expected {
			t.Errorf("cause=%s: the status is %s%v, expected %s", cause, trace.Status, trace.Reasons, expected)
		}
	}
}

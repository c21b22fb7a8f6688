package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
)

// TraceCommand prints one trace and its status.
type TraceCommand struct {
	APIFlags

	ID     string `arg:"" help:"Trace ID in hexadecimal."`
	Stream bool   `help:"Print the stored spans as lines of OTLP/JSON, and the status as the last line. It works for a trace of any size."`
}

var incompleteReasonDescriptions = map[string]string{
	api.ReasonLateError:   "spans were folded before the error span arrived",
	api.ReasonLateKeep:    "spans were folded before a span matched a keep rule",
	api.ReasonNotKept:     "only single spans were kept; the others were folded",
	api.ReasonRootMissing: "the root span is not stored",
	api.ReasonOldRoot:     "the root span began too long before the trace was first seen",
	api.ReasonExpired:     "retention has deleted spans",
	api.ReasonDataLoss:    "an operator forced the close of a stream that had no copy left",
	api.ReasonBackupGap:   "spans may have been acknowledged too late for a restored backup",

	api.ReasonFoldedEarlier: "the trace was not kept when it had spans more than --trace-memory earlier",
	api.ReasonUnverified:    "the cluster cannot check whether spans were folded or lost",
}

// Run prints the trace. An incomplete trace is not an error; an unknown trace is.
func (command *TraceCommand) Run(ctx context.Context) error {
	id, err := otlp.ParseTraceID(command.ID)
	if err != nil {
		return err
	}
	if command.Stream {
		return command.writeOutput(func(output *printer) error {
			return command.newClient().StreamSpans(ctx, id.String(), func(line json.RawMessage) error { return output.printJSON(line) })
		})
	}
	trace, err := command.newClient().GetTrace(ctx, id.String())
	if err != nil {
		return err
	}
	return command.writeOutput(func(output *printer) error {
		if command.isJSON() {
			return output.printJSON(trace)
		}
		spans, err := decodeTreeSpans(trace.Trace)
		if err != nil {
			return fmt.Errorf("decode spans of trace %s: %w", id, err)
		}
		printTraceStatus(output, id, trace, len(spans))
		printSpanTree(output, spans)
		return nil
	})
}

func printTraceStatus(output *printer, id otlp.TraceID, trace api.Trace, spanCount int) {
	table := output.startTable("Trace:", id)
	table.addRow("Status:", trace.Status+" as of "+formatUnixTime(trace.AsOf))
	if trace.VerifiedSince != 0 {
		table.addRow("Verified since:", formatUnixTime(trace.VerifiedSince)+", because of an upgrade, a restore or an accepted loss")
	}
	for _, reason := range trace.Reasons {
		table.addRow("Reason:", strings.TrimSuffix(reason+": "+incompleteReasonDescriptions[reason], ": "))
	}
	table.addRow("Keep reason:", trace.KeepReason)
	foldedCount := fmt.Sprint(trace.FoldedSpanCount)
	if slices.Contains(trace.Reasons, api.ReasonFoldedEarlier) {
		foldedCount = "an unknown number"
	}
	counts := fmt.Sprintf("%d stored, %s folded", spanCount-trace.PendingSpanCount, foldedCount)
	if trace.PendingSpanCount > 0 {
		counts += fmt.Sprintf(", %d pending", trace.PendingSpanCount)
	}
	table.addRow("Spans:", counts)
	table.flushRows()
}

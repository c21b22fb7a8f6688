package export

import (
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// While a stream is missing, every recent trace is pending, and most get no further span that could carry their final
// status. Forwarding does not wait, because the stream can be missing for hours. Before it sends the first such block,
// it commits a state.StatusRecheck. Afterward it scans those blocks again, and repeats one span of each kept trace.

// traceKeepReasons are those of the traces that can be forwarded as complete.
var traceKeepReasons = []string{
	traceblock.ReasonError.String(), traceblock.ReasonRule.String(), traceblock.ReasonSample.String(),
}

// findAwaitedEntry returns nil if no status of the partition can be pending for a missing stream. Its descendants
// decide some traces of its blocks.
func (source *blockSource) findAwaitedEntry(snapshot *state.Snapshot) *state.Interruption {
	entry := snapshot.Coordinator.FindMissingEntry()
	isBehind := func(relative int) bool {
		return relative >= source.index && snapshot.Cursors.Decide[relative].CoveredTime <= entry.End
	}
	if entry == nil || !slices.ContainsFunc(snapshot.Settings.GetLayout().ListRelatives(source.index), isBehind) {
		return nil
	}
	return entry
}

func (source *blockSource) isRecheckDue(snapshot *state.Snapshot) bool {
	return source.getCursor(snapshot).Export.Recheck.Sequence != 0 && source.findAwaitedEntry(snapshot) == nil
}

// AwaitsRecheck reports whether forwarding may still scan block, of the given partition, to repeat its statuses.
func AwaitsRecheck(snapshot *state.Snapshot, partition int, block *state.Object) bool {
	sequence := snapshot.Cursors.Exports[state.KindForward][partition].Export.Recheck.Sequence
	return sequence != 0 && FindSequence(block) >= sequence
}

// planRecheck returns the unit that must be committed before next is sent, or nil.
func (source *blockSource) planRecheck(snapshot *state.Snapshot, next *unit) *unit {
	position, entry, settings := source.getCursor(snapshot).Export, source.findAwaitedEntry(snapshot), snapshot.Settings
	settings = settings.WithValues(settings.GetChange().Highest)
	if entry == nil || position.Recheck.Sequence != 0 {
		return nil
	}
	firstWindow := min(entry.Start-state.ToSeconds(settings.Lateness), snapshot.Coordinator.Floor) -
		state.ToSeconds(settings.Hold+settings.Window)
	return &unit{
		sequence: position.Sequence, nextSequence: position.Sequence, lagSeconds: next.lagSeconds, visitItems: visitNoItems,
		recheck: &state.StatusRecheck{Sequence: next.sequence, CatalogTime: source.firstTime, FirstWindow: firstWindow},
	}
}

// findRecheckUnit returns a unit that advances or ends the cursor's Recheck, and leaves its Sequence unchanged.
func (source *blockSource) findRecheckUnit(snapshot *state.Snapshot) (*unit, error) {
	position := source.getCursor(snapshot).Export
	if source.firstTime > position.Recheck.CatalogTime {
		source.firstTime = position.Recheck.CatalogTime
		return nil, errNeedsEarlierBlocks
	}
	next, recheck := &unit{visitItems: visitNoItems}, state.StatusRecheck{}
	block := source.findNextBlock(snapshot, position.Recheck.Sequence)
	if block != nil && FindSequence(block) < position.Sequence {
		encode := func(encoder *traceEncoder, status api.Trace, spans []traceblock.StoredSpan) error {
			return encoder.repeatStatus(status, spans, position.Recheck.FirstWindow)
		}
		next, recheck = source.newBlockUnit(snapshot, block, encode), position.Recheck
		recheck.Sequence = next.nextSequence
	}
	next.sequence, next.nextSequence, next.lagSeconds, next.recheck = position.Sequence, position.Sequence, 0, &recheck
	return next, nil
}

// repeatStatus uses one item ID for each trace, because the keep reason can differ between attempts.
func (encoder *traceEncoder) repeatStatus(status api.Trace, spans []traceblock.StoredSpan, firstWindow int64) error {
	index := slices.IndexFunc(spans, func(span traceblock.StoredSpan) bool {
		// The window of an out-of-window span does not bound the time of its arrival.
		return span.WindowStart >= firstWindow || span.Reason == traceblock.ReasonOutOfWindow
	})
	if index < 0 || !slices.Contains(traceKeepReasons, status.KeepReason) {
		encoder.itemID++
		return nil
	}
	return encoder.encodeTrace(status, spans[index:index+1])
}

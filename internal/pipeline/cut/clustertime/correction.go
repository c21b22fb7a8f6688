package clustertime

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// isCorrection reports whether clockTime shows that wrong clocks have caused some of the disputed downtime.
func isCorrection(previous *state.Coordinator, clockTime int64) bool {
	return previous.HasHadDisputedDowntime() && previous.FindClockTime()-clockTime >= minStepSeconds
}

// correctOutageTimes moves the outages that wrong clocks have dated back by the clocks' correction, if clockTime is one.
// What remains of the disputed downtime is the real one.
func correctOutageTimes(entries state.Interruptions, previous *state.Coordinator, clockTime int64) state.Interruptions {
	if !isCorrection(previous, clockTime) {
		return entries
	}
	var corrected state.Interruptions
	correctionSeconds, stepStart := previous.FindClockTime()-clockTime, previous.ClockStep.Start
	for _, entry := range entries {
		if entry.IsOutage() && entry.End > stepStart {
			entry.Start = max(entry.Start-correctionSeconds, min(entry.Start, stepStart))
			entry.End = max(entry.End-correctionSeconds, entry.Start)
		}
		corrected.Add(entry)
	}
	return corrected
}

// PlanSealedCorrection returns what the tick of a correction must also commit to correct the outages of sealed windows.
// It rewrites the cursor that guards them, so a merge that has read the wrong times cannot store those afterward.
func PlanSealedCorrection(
	environment *state.Environment, previous *state.Coordinator, clockTime int64,
) ([]meta.Condition, []meta.Write, error) {
	if !isCorrection(previous, clockTime) {
		return nil, nil, nil
	}
	name := state.KindMerge.FormatName(0)
	snapshot, err := environment.NewReader().Read(name.Range(), meta.SelectKey(state.OutagesKey))
	if err != nil {
		return nil, nil, err
	}
	cursor, outages := snapshot.Cursors.Merge[0], slices.Clone(snapshot.ListSealedOutages())
	if cursor.Revision == 0 {
		return nil, nil, nil
	}
	for _, entry := range previous.Interruptions { // A stored outage ends at the sealed boundary.
		outages.Add(entry)
	}
	outages = correctOutageTimes(outages, previous, clockTime)
	outages = slices.DeleteFunc(outages, func(entry state.Interruption) bool {
		return entry.IsBrief() && entry.End >= previous.ClockStep.Start
	})
	outages = outages.ListOutagesBefore(cursor.SealedBefore)
	outages.LimitCount(state.MaxSealedOutageCount)
	return []meta.Condition{{Key: name.Key(), Revision: cursor.Revision}},
		[]meta.Write{{Key: name.Key(), Value: state.Encode(cursor)}, {Key: state.OutagesKey, Value: state.Encode(outages)}}, nil
}

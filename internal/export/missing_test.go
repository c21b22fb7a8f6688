package export

import (
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const withheldEnd = 120

// newWithheldPartition returns partition 0 of 2, and a history that has the rules of withheldEnd.
func newWithheldPartition(kind state.Kind) (*Partition, *windowRules) {
	environment := newEnvironment()
	environment.Settings.Window, environment.Settings.PartitionCount = time.Minute, 2
	rule := &rules.Rule{Name: "calls", IntervalSeconds: 60}
	loaded := &windowRules{windowEnd: withheldEnd, versions: []ruleVersion{{rule, []ruleset.Period{{Rule: rule, End: withheldEnd}}}}}
	history := NewRuleHistory(environment, kind)
	history.recent = []*windowRules{loaded}
	return NewResultPartition(environment, object.NewClient(environment, nil), kind, 0, Destinations{}, history), loaded
}

func writeRecord(t *testing.T, environment *state.Environment, name state.RecordName, record any) {
	t.Helper()
	_, err := environment.Meta.Commit(nil, []meta.Write{{Key: name.Key(), Value: state.Encode(record)}})
	otlptest.CheckNoError(t, err)
}

// Once the streams have returned, a partition that sees no record sends its part of the window.
func TestWindowIsWithheldOnlyIfItsRecordPrecedesTheReturnOfTheStreams(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		partition, loaded := newWithheldPartition(state.KindWritePartial)
		environment := partition.environment
		writeRecord(t, environment, state.CoordinatorRecord, state.Coordinator{Interruptions: []state.Interruption{{
			Cause: state.CauseMissing, Shortfalls: []state.Shortfall{{TimeRange: state.TimeRange{End: withheldEnd}, Share: 0.5}},
		}}})
		snapshot := readSnapshot(t, environment)
		next := &unit{visitItems: visitNoItems, incomplete: partition.source.(*windowSource).planIncompleteRecord(snapshot, loaded)}
		if hasReturned {
			writeRecord(t, environment, state.CoordinatorRecord, state.Coordinator{})
		}
		err := partition.sendUnit(snapshot, next)
		actual := findIncompleteRecord(readSnapshot(t, environment), withheldEnd).WithheldIntervals
		if (len(actual) == 0) != hasReturned || errors.Is(err, meta.ErrConflict) != hasReturned {
			t.Errorf("hasReturned=%t: WithheldIntervals is %v with error %v, expected a conflict instead of a record only after the return", hasReturned, actual, err)
		}
	}
}

// Each total includes increments of all partitions, so it is too low if any of them has collected before the return.
func TestCountersAreWithheldIfAnyPartitionHasCollectedAWithheldWindow(t *testing.T) {
	for _, isWithheld := range []bool{false, true} {
		partition, loaded := newWithheldPartition(state.KindWriteCounters)
		environment := partition.environment
		loaded.versions = nil
		for index := range 2 {
			counters := state.CounterPosition{Stage: state.CounterStageCollected, IsWithheld: isWithheld && index == 1}
			writeRecord(t, environment, state.KindWriteCounters.FormatName(index),
				state.ExportCursor{Export: state.ExportPosition{Sequence: withheldEnd, Counters: counters}})
		}
		otlptest.CheckNoError(t, partition.sendUnit(readSnapshot(t, environment), &unit{compute: partition.source.(*counterSource).applyIncrements}))
		if actual := partition.getCursor(readSnapshot(t, environment)).Export.Counters.IsWithheld; actual != isWithheld {
			t.Errorf("partition 0 has IsWithheld=%t, expected %t as in partition 1", actual, isWithheld)
		}
	}
}

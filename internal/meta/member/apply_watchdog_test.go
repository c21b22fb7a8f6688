package member

import "testing"

func TestOnlyWaitingEntriesAreAnApplyStall(t *testing.T) {
	for name, test := range map[string]struct {
		appliedStep, committedLead uint64
		isDefragmenting, expected  bool
	}{
		"idle": {}, "behind": {appliedStep: 1, committedLead: 1000},
		"defragmenting": {committedLead: 1, isDefragmenting: true}, "deadlocked": {committedLead: 1, expected: true},
	} {
		var stall applyStall
		for check := range uint64(maxApplyStallChecks + 1) {
			appliedIndex := 7 + check*test.appliedStep
			actual := stall.observeIndexes(appliedIndex, appliedIndex+test.committedLead, test.isDefragmenting)
			if expected := test.expected && check == maxApplyStallChecks; actual != expected {
				t.Errorf("%s: observeIndexes returns %t at check %d, expected %t", name, actual, check, expected)
			}
		}
	}
}

package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// buildReports gives the members the addresses a, b, c and so on. A log without Peers gets all other members.
func buildReports(templates ...logReport) []logReport {
	reports, addresses := slices.Clone(templates), strings.Split("abcde"[:len(templates)], "")
	for index := range reports {
		report := &reports[index]
		report.address, report.nodeID = addresses[index], "node-"+addresses[index]
		if report.Peers == nil && report.Index > 0 {
			report.Peers = slices.Delete(slices.Clone(addresses), index, index+1)
		}
	}
	return reports
}

func buildLog(generation int64, term, index uint64) logReport {
	return logReport{logPosition: logPosition{generation, term, index}, EtcdClusterID: uint64(generation)}
}

func markDamaged(report logReport) logReport {
	report.Damage = "checksum mismatch"
	return report
}

func markAccepted(report logReport) logReport {
	report.IsLossAccepted = true
	return report
}

func markLearner(report logReport) logReport {
	report.IsLearner = true
	return report
}

func dropGeneration(report logReport) logReport {
	report.Generation = 0
	return report
}

func setPeers(report logReport, peers string) logReport {
	report.Peers = strings.Split(peers, "")
	return report
}

// markAbsent returns the log of one of two voters, with a marker for c.
func markAbsent(report logReport, peer string) logReport {
	report.AbsentAddress = "c"
	return setPeers(report, peer)
}

func TestFindAbsentMember(t *testing.T) {
	t.Parallel()
	current, old, next := buildLog(4, 2, 90), buildLog(4, 2, 50), buildLog(5, 1, 3)
	first, second, emptied := markAbsent(current, "b"), markAbsent(current, "a"), logReport{HasClusterID: true}
	for _, test := range []struct {
		name     string
		reports  []logReport
		expected string
	}{
		{"no marker", buildReports(current, current, old), ""},
		{"removal without a marker", buildReports(current, current), ""},
		{"both voters have the marker", buildReports(first, second), "c"},
		{"one voter is emptied", buildReports(first, emptied), "c"},
		{"one voter is damaged", buildReports(first, markDamaged(old)), "c"},
		{"both voters are damaged", buildReports(markDamaged(first), markDamaged(second)), ""},
		{"one voter is missing or removed", buildReports(first), ""},
		{"rolled back to after the marker", buildReports(first, markAbsent(old, "a")), "c"},
		{"rolled back to before the marker", buildReports(first, setPeers(old, "ac")), ""},
		{"rolled back to before an admission", buildReports(setPeers(current, "b"), markAbsent(old, "a")), ""},
		{"rolled back to before a recovery", buildReports(first, setPeers(next, "")), ""},
		{"the absent member is stale", buildReports(first, second, old), "c"},
		{"the absent member is ahead", buildReports(first, second, next), ""},
		{"the absent member is also a peer", buildReports(markAbsent(current, "bc"), emptied, old), ""},
	} {
		for index := range test.reports {
			actual := findAbsentMember(slices.Concat(test.reports[index:], test.reports[:index]))
			if actual != test.expected {
				t.Errorf("%s: the absent member is %q, expected %q", test.name, actual, test.expected)
			}
		}
	}
}

func TestDecideMembershipChange(t *testing.T) {
	t.Parallel()
	var none membershipChange
	removeC, markC := membershipChange{removedName: "c"}, membershipChange{absentAddress: "c"}
	for _, test := range []struct {
		name, members, voters, learner string
		// missedPolls repeats an address for each poll that it has missed.
		missedPolls        string
		hasLearnerTimedOut bool
		expected           membershipChange
	}{
		{"all running", "abc", "abc", "", "", true, none},
		{"one missed poll", "abc", "abc", "", "c", true, none},
		{"stopped voter", "abc", "abc", "", "cc", true, removeC},
		{"another voter is failing", "abc", "abc", "", "bcc", true, none},
		{"one of two voters", "ac", "ac", "", "cc", true, none},
		{"the rest is no majority", "abcd", "abc", "", "cc", true, none},
		{"after the removal", "abc", "ab", "", "cc", true, markC},
		{"after the marker", "abc", "ab", "absent/c", "", true, none},
		{"second stopped voter of five", "abcde", "abde", "absent/c", "dd", true, none},
		{"single voter", "ac", "a", "", "", true, none},
		{"joining member", "abc", "ab", "c", "", false, none},
		{"failed join", "abc", "ab", "c", "", true, removeC},
		{"voter of a removed node", "ab", "abc", "", "", true, removeC},
		{"last second disk", "a", "ac", "", "", true, none},
		{"marker of a removed node", "ab", "ab", "absent/c", "", false, membershipChange{removedName: "absent/c"}},
	} {
		view := leaderView{
			members: strings.Split(test.members, ""), voters: strings.Split(test.voters, ""), learner: test.learner,
			hasLearnerTimedOut: test.hasLearnerTimedOut, missedPollCounts: map[string]int{},
		}
		for _, address := range test.missedPolls {
			view.missedPollCounts[string(address)]++
		}
		if actual := decideMembershipChange(view); actual != test.expected {
			t.Errorf("%s: the change is %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}

func TestDecideRecovery(t *testing.T) {
	t.Parallel()
	current, old, next := buildLog(4, 2, 90), buildLog(4, 2, 50), buildLog(5, 1, 3)
	fresh, emptied, damaged := logReport{}, logReport{HasClusterID: true}, markDamaged(logReport{})
	fromA, fromB, none := recoveryPlan{"a", 5, false, ""}, recoveryPlan{"b", 5, false, ""}, recoveryPlan{}
	for _, test := range []struct {
		name        string
		reports     []logReport
		expected    recoveryPlan
		expectedErr error
	}{
		{"new cluster", buildReports(fresh, fresh, fresh), recoveryPlan{"a", 1, false, ""}, nil},
		{"equal logs", buildReports(current, current, current), fromA, nil},
		{"higher index", buildReports(old, current, old), fromB, nil},
		{"higher term", buildReports(current, buildLog(4, 3, 60), old), fromB, nil},
		{"higher generation", buildReports(current, next, current), recoveryPlan{"b", 6, false, ""}, nil},
		{"one emptied", buildReports(emptied, current, old), fromB, nil},
		{"one damaged", buildReports(damaged, current, old), fromB, nil},
		{"intact log before a damaged prefix", buildReports(markDamaged(current), old, old), fromB, nil},
		{"two emptied", buildReports(old, fresh, fresh), none, errPossiblyStale},
		{"two damaged", buildReports(old, damaged, markDamaged(current)), none, errPossiblyStale},
		{"emptied and damaged", buildReports(current, emptied, damaged), none, errPossiblyStale},
		{"all damaged", buildReports(damaged, damaged, damaged), none, errNoUsableLog},
		{"one damaged, two new", buildReports(fresh, fresh, damaged), none, errNoUsableLog},
		{"only a cluster ID", buildReports(fresh, fresh, emptied), none, errNoUsableLog},
		{"one removed", buildReports(setPeers(current, "bc"), old), fromA, nil},
		{"one removed, one emptied", buildReports(setPeers(old, "bc"), emptied), none, errPossiblyStale},
		{"two removed", buildReports(setPeers(old, "bc")), none, errPossiblyStale},
		{"all moved, one emptied", buildReports(setPeers(current, "yz"), old, emptied), fromA, nil},
		{"single member", buildReports(current), fromA, nil},
		{"single damaged member", buildReports(markDamaged(current)), none, errPossiblyStale},
		{"one of two emptied", buildReports(emptied, current), fromB, nil},
		{"only a learner", buildReports(emptied, markLearner(old)), none, errPossiblyStale},
		{"learner and voter", buildReports(emptied, markLearner(current), old), fromB, nil},
		{"two of five emptied", buildReports(old, old, old, emptied, emptied), none, errPossiblyStale},
		{"one enlarged to three", buildReports(setPeers(current, ""), emptied, fresh), fromA, nil},
		{"three enlarged to five", buildReports(setPeers(current, "bc"), old, old, fresh, fresh), fromA, nil},
		{
			"one absent", buildReports(markAbsent(old, "b"), markAbsent(current, "a")),
			recoveryPlan{"b", 5, false, "a"}, nil,
		},
		{
			"interrupted recovery with a marker", buildReports(setPeers(next, ""), markAbsent(current, "a"), old),
			recoveryPlan{"a", 6, false, "b"}, nil,
		},
		{"one absent, one emptied", buildReports(markAbsent(current, "b"), emptied), fromA, nil},
		{"the absent one is emptied too", buildReports(markAbsent(current, "b"), emptied, emptied), fromA, nil},
		{"only the absent one", buildReports(markDamaged(markAbsent(current, "b")), fresh, old), none, errPossiblyStale},
		{"accepted", buildReports(markAccepted(old), emptied, markDamaged(next)), recoveryPlan{"a", 1005, true, ""}, nil},
		{"accepted needlessly", buildReports(markAccepted(old), current, emptied), fromB, nil},
		{"accepted without a log", buildReports(old, markAccepted(emptied), emptied), none, errPossiblyStale},
		{"accepted twice", buildReports(markAccepted(old), markAccepted(markDamaged(old)), fresh), none, errPossiblyStale},
		{"two quarantined", buildReports(old, dropGeneration(current), dropGeneration(current)), fromB, nil},
		{"all quarantined", buildReports(dropGeneration(old), dropGeneration(current)), recoveryPlan{"b", 1, false, ""}, nil},
		{
			"two quarantined, and the stale member has recovered alone",
			buildReports(setPeers(next, ""), dropGeneration(current), dropGeneration(current)), none, errPossiblyStale,
		},
	} {
		for first := range test.reports { // Each member lists its own report first.
			actual, err := decideRecovery(slices.Concat(test.reports[first:], test.reports[:first]))
			if actual != test.expected || !errors.Is(err, test.expectedErr) {
				t.Errorf("%s: plan %+v with error %v, expected %+v with %v",
					test.name, actual, err, test.expected, test.expectedErr)
			}
		}
	}
}

// Nodes a, b and c once passed the meta role to x, y and z, and have it again. Only their old logs remain.
func TestLogsOfFormerMembersDoNotReplaceRemovedOnes(t *testing.T) {
	t.Parallel()
	reports := buildReports(setPeers(buildLog(1, 2, 90), "xyz"), setPeers(buildLog(1, 2, 70), "axyz"), setPeers(buildLog(1, 2, 50), "abxyz"))
	for _, test := range []struct {
		name     string
		removed  map[string]string // Node IDs by key of the roster.
		expected error
	}{
		{"removed", map[string]string{"x": "node-x", "y": "node-y", "z": "node-z"}, errPossiblyStale},
		{"removed without addresses", map[string]string{"node/x": "x", "node/y": "y", "node/z": "z"}, errPossiblyStale},
		{"one moved", map[string]string{"x": "node-b", "y": "node-y", "z": "node-z"}, errPossiblyStale},
		{"two moved", map[string]string{"x": "node-b", "y": "node-c", "z": "node-z"}, nil},
		{"copied", map[string]string{"node/node-b": "node-b", "node/node-c": "node-c", "node/z": "z"}, nil},
		{"earlier removals", map[string]string{"x": "node-b", "y": "node-c", "z": "z", "node/v": "v", "node/w": "w"}, nil},
	} {
		entries, poll := rosterEntries{}, memberPoll{}
		for key, nodeID := range test.removed {
			entries[key] = rosterEntry{NodeID: nodeID, IsRemoved: true}
		}
		for index, report := range reports {
			entries[report.address] = rosterEntry{NodeID: report.nodeID}
			poll.statuses = append(poll.statuses, status{Address: report.address, Waiting: &reports[index]})
		}
		poll.statuses = poll.statuses[1:]
		member := &Member{options: Options{Address: "a", NodeID: "node-a"}, roster: &roster{entries: entries}}
		if _, actual := member.planRecovery(reports[0], poll); !errors.Is(actual, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", test.name, actual, test.expected)
		}
	}
}

// The highest log is that of a, and x has been removed.
func TestRemovedAndEmptiedMembersAreBothLost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, peers string
		expected    error
	}{
		{"c is emptied, and b is a former member", "cx", errPossiblyStale},
		{"a peer is emptied at a new address", "xy", errPossiblyStale},
		{"c replaces x", "bx", nil},
	} {
		reports := buildReports(setPeers(buildLog(1, 2, 90), test.peers), setPeers(buildLog(1, 2, 70), "ax"), logReport{},
			setPeers(buildLog(1, 2, 50), "ab"))
		reports[0].removedPeerCount = 1
		if _, actual := decideRecovery(reports); !errors.Is(actual, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", test.name, actual, test.expected)
		}
	}
}

// An entry is on every possible set of two or more disks, and each disk has every possible detectable fault.
func TestNoCombinationOfFaultsSelectsStaleLog(t *testing.T) {
	t.Parallel()
	const acknowledgedIndex = 90
	current, old := buildLog(4, 2, acknowledgedIndex), buildLog(4, 2, 50)
	faults := []func(logReport) logReport{
		func(report logReport) logReport { return report },
		dropGeneration,
		func(logReport) logReport { return logReport{HasClusterID: true} },
		func(logReport) logReport { return markDamaged(logReport{}) },
		func(logReport) logReport { return markDamaged(old) },
	}
	const firstLosingFault = 2
	var checkCombinations func(templates []logReport, copyCount, lostCount int)
	checkCombinations = func(templates []logReport, copyCount, lostCount int) {
		if copyCount >= 2 {
			reports := buildReports(templates...)
			plan, err := decideRecovery(reports)
			if err != nil && lostCount <= 1 {
				t.Fatalf("%v: error %v, expected a recovery after %d lost logs", reports, err, lostCount)
			}
			if err == nil && reports[plan.sourceAddress[0]-'a'].Index != acknowledgedIndex {
				t.Fatalf("%v: selected %s, expected a log with entry %d", reports, plan.sourceAddress, acknowledgedIndex)
			}
		}
		if len(templates) == 4 {
			return
		}
		for index, applyFault := range faults {
			nextLostCount := lostCount
			if index >= firstLosingFault {
				nextLostCount++
			}
			checkCombinations(append(slices.Clip(templates), applyFault(current)), copyCount+1, nextLostCount)
			checkCombinations(append(slices.Clip(templates), applyFault(old)), copyCount, nextLostCount)
		}
	}
	checkCombinations(nil, 0, 0)
}

func TestCheckVoters(t *testing.T) {
	t.Parallel()
	entries := rosterEntries{
		"a": {NodeID: "node-a"}, "b": {NodeID: "node-b"}, "c": {NodeID: "node-c"},
		"d": {NodeID: "node-d", IsRemoved: true}, "e": {},
	}
	for voters, expected := range map[string]string{
		"abc": "<nil>", "a": "on one disk", "ab": "node-c does not vote", "abcd": "node-d at d still counts",
	} {
		if actual := fmt.Sprint(checkVoters(entries, strings.Split(voters, ""))); !strings.Contains(actual, expected) {
			t.Errorf("voters %s: the error is %q, expected %q", voters, actual, expected)
		}
	}
}

package member

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func buildLearner(id uint64, name string) membership.Member {
	learner := membership.Member{ID: types.ID(id)}
	learner.Name, learner.IsLearner = name, true
	return learner
}

// buildMembershipEntry returns an entry that adds a learner, or removes the member id if name is empty.
func buildMembershipEntry(t *testing.T, index, id uint64, name string) *raftpb.Entry {
	t.Helper()
	change := &raftpb.ConfChange{Type: new(raftpb.ConfChangeRemoveNode), NodeId: new(id)}
	if name != "" {
		record, err := json.Marshal(buildLearner(id, name))
		if err != nil {
			t.Fatal(err)
		}
		change.Type, change.Context = new(raftpb.ConfChangeAddLearnerNode), record
	}
	encoded, err := proto.Marshal(change)
	if err != nil {
		t.Fatal(err)
	}
	return &raftpb.Entry{Index: new(index), Data: encoded}
}

func TestOnlyCommittedMarkerIsInEffect(t *testing.T) {
	t.Parallel()
	marker, removal := buildMembershipEntry(t, 10, 1, "absent/c"), buildMembershipEntry(t, 20, 1, "")
	nextMarker, admission := buildMembershipEntry(t, 30, 2, "absent/c"), buildMembershipEntry(t, 30, 2, "c")
	for _, test := range []struct {
		name                      string
		entries                   []*raftpb.Entry
		appliedIndex, commitIndex uint64
		expectedNames             string
	}{
		{"uncommitted marker", []*raftpb.Entry{marker}, 9, 9, ""},
		{"committed marker", []*raftpb.Entry{marker}, 9, 10, "absent/c"},
		{"database ahead of the commit index", []*raftpb.Entry{marker}, 10, 9, "absent/c"},
		{"uncommitted removal", []*raftpb.Entry{marker, removal}, 10, 19, ""},
		{"uncommitted second marker", []*raftpb.Entry{marker, removal, nextMarker}, 10, 29, ""},
		{"committed second marker", []*raftpb.Entry{marker, removal, nextMarker}, 10, 30, "absent/c"},
		{"uncommitted admission", []*raftpb.Entry{marker, removal, admission}, 9, 29, "c"},
	} {
		header := databaseHeader{appliedIndex: test.appliedIndex, members: map[uint64]membership.Member{}}
		if test.appliedIndex >= marker.GetIndex() {
			header.members[1] = buildLearner(1, "absent/c")
		}
		err := header.applyMembershipChanges(test.entries, test.commitIndex)
		var names []string
		for _, other := range header.members {
			names = append(names, other.Name)
		}
		if err != nil || !slices.Equal(names, strings.Fields(test.expectedNames)) {
			t.Errorf("%s: the members are %q with error %v, expected %q", test.name, names, err, test.expectedNames)
		}
	}
}

func TestIsRemovalPending(t *testing.T) {
	t.Parallel()
	before, after := status{Voters: []string{"a", "b", "c"}}, status{Voters: []string{"a", "b"}}
	for _, test := range []struct {
		name          string
		first, second status
		expected      bool
	}{
		{"voter", before, before, true},
		{"lagging follower", after, before, true},
		{"marker", after, status{Voters: after.Voters, Learner: "absent/c"}, true},
		{"learner", after, status{Voters: after.Voters, Learner: "c"}, true},
		{"before the marker", after, status{Voters: after.Voters, IsChangingMembership: true}, true},
		{"complete", after, after, false},
		{"marker of another member", after, status{Voters: after.Voters, Learner: "absent/d"}, false},
		{"no quorum", before, status{}, false},
		{"one of two voters", status{Voters: []string{"a", "c"}}, status{}, false},
	} {
		test.first.Address, test.second.Address = "a", "b"
		if actual := isRemovalPending([]status{test.first, test.second}, []string{"c"}); actual != test.expected {
			t.Errorf("%s: isRemovalPending is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

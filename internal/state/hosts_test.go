package state

import "testing"

func TestContainersOfOneMachineShareAHost(t *testing.T) {
	first := &Node{Host: "a", MachineID: "boot-1", Zone: "east"}
	for name, test := range map[string]struct {
		other    Node
		expected bool
	}{
		"another container": {Node{Host: "b", MachineID: "boot-1"}, true},
		"before a reboot":   {Node{Host: "a", MachineID: "boot-0"}, true},
		"another machine":   {Node{Host: "b", MachineID: "boot-2"}, false},
	} {
		snapshot := &Snapshot{Nodes: []*Node{first, &test.other}}
		hasSeveral := snapshot.HasSeveralHosts(func(*Node) bool { return true })
		if actual := first.CountSharedDomains(&test.other) == 1; actual != test.expected || hasSeveral == test.expected {
			t.Errorf("%s: the host is shared: %t, and there are several: %t; expected a shared one: %t", name, actual, hasSeveral, test.expected)
		}
	}
	if (&Node{Host: "a"}).SharesHost(&Node{Host: "b"}) {
		t.Error("two hosts without a machine ID are one, expected two")
	}
}

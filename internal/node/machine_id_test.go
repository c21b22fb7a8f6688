package node

import (
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestEqualBootIDsShareAHostOnlyWithinAZone(t *testing.T) {
	for name, test := range map[string]struct {
		bootID, machineID, otherZone string
		expected                     bool
	}{
		"containers of one machine":   {bootID: "boot", otherZone: "east", expected: true},
		"virtual machines in 2 zones": {bootID: "boot", otherZone: "west"},
		"explicit ID in 2 zones":      {bootID: "boot", machineID: "machine", otherZone: "west", expected: true},
		"no boot ID":                  {otherZone: "east"},
	} {
		newNode := func(hostName, zone string) *state.Node {
			config := &Config{MachineID: test.machineID, Zone: zone}
			return &state.Node{Host: hostName, Zone: zone, MachineID: config.computeMachineID(test.bootID)}
		}
		if actual := newNode("a", "east").SharesHost(newNode("b", test.otherZone)); actual != test.expected {
			t.Errorf("%s: SharesHost is %t, expected %t", name, actual, test.expected)
		}
	}
}

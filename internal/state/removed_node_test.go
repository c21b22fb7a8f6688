package state

import "testing"

func TestRemovalDoesNotCoverReplacementDisk(t *testing.T) {
	removed := RemovedNode{Versioned: Versioned{Revision: 10}, TrustsEarlierRestarts: true, ReplacementDiskID: 2}
	for diskID, expected := range map[DiskID]bool{1: false, 2: true} {
		actual := removed.AllowsStreamEnd(Process{Incarnation: 5, DiskID: diskID}, Process{Incarnation: 11})
		if actual != expected {
			t.Errorf("disk_id=%d: AllowsStreamEnd is %t, expected %t", diskID, actual, expected)
		}
	}
}

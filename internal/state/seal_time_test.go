package state

import (
	"testing"
	"time"
)

func TestResultsSealedAfterDowntimeGetWholeRetention(t *testing.T) {
	const retentionSeconds, sealUptime = 120, 150
	coordinator, contents := Coordinator{ClusterTime: 10_000}, Contents{MinTime: 10_000}
	for uptime := 1; uptime < sealUptime+retentionSeconds; uptime++ {
		if coordinator.ClusterTime++; uptime == 100 {
			coordinator.ClusterTime += 40 // Downtime.
		}
		coordinator.Floor, coordinator.Latest.Uptime = coordinator.ClusterTime-10, time.Duration(uptime)*time.Second
		coordinator.AdvanceRetentionClocks(Retention{ResultRetention: retentionSeconds * time.Second})
		if uptime == sealUptime {
			contents.RecordSeal(&coordinator)
		}
		if uptime > sealUptime && contents.SealTime < coordinator.FindRetentionTimes().Results-retentionSeconds {
			t.Fatalf("SealTime passed the cutoff after %d s, expected %d s", uptime-sealUptime, retentionSeconds)
		}
	}
}

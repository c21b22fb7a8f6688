package object

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestGrowthFollowsRetentionAndUploadAge(t *testing.T) {
	const now, blockBytesPerDay = 1_800_000_000, 24_000_000
	retention := state.Retention{TraceRetention: 14 * day, SpanRetention: 3 * day}
	for _, test := range []struct {
		uploadAge      time.Duration
		hasSingleSpans bool
		expectedDays   float64
	}{{0, false, 15 + 1.0/24}, {day, false, 2}, {day, true, 4}, {30 * day, false, 15 + 1.0/24}} {
		snapshot := &state.Snapshot{Nodes: []*state.Node{{Retention: retention}}}
		snapshot.Cursors = state.Cursors{Merge: []state.MergeCursor{{SealedBefore: now}}}
		snapshot.Coordinator.ClusterTime, snapshot.Coordinator.Latest.Uptime = now, 2*day
		for hour := range int64(48) {
			endTime := now - hour*3600
			snapshot.Objects = append(snapshot.Objects, &state.Object{
				Name: fmt.Sprintf("blocks.0.%02d", hour), Size: blockBytesPerDay / 24,
				Contents: state.Contents{MinTime: endTime - 3599, MaxTime: endTime, HasOnlyKeptTraces: !test.hasSingleSpans},
			})
		}
		for _, growth := range measureGrowth(snapshot, test.uploadAge) {
			actualDays := float64(growth.RequiredBytes) / (copyCount * blockBytesPerDay)
			rateError := math.Abs(float64(growth.BytesPerDay - copyCount*blockBytesPerDay))
			if math.Abs(actualDays-test.expectedDays) > 0.01 || rateError > 1 {
				t.Errorf("%+v: growth is %+v, which is %.2f days of blocks", test, growth, actualDays)
			}
		}
	}
}

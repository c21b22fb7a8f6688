package flushing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestEachIntervalHasOneFlushThatWaitsForNoHold(t *testing.T) {
	const tickCount = 1000
	settings := state.Settings{Hold: 30 * time.Second, FlushInterval: 10 * time.Second}
	record, random := &state.Coordinator{}, rand.New(rand.NewPCG(1, 1))
	var cuts []*state.Cut
	for second := int64(10); second < tickCount; second++ {
		latest, previous := &record.Latest, *record
		latest.Cut, latest.CoveredTime, latest.CoveredUptime = second, second, time.Duration(second)*time.Second
		latest.Uptime = latest.CoveredUptime + time.Duration(random.Int64N(int64(1500*time.Millisecond)))
		record.Flow.Consumed = state.FlowMark{Evaluated: latest.GetTime(), Released: latest.GetTime()}
		if added := planNewRecord(record, cuts, settings.FlushInterval); added != nil {
			cuts = append(cuts, added)
		}
		planFlush(record, settings, cuts, releaseConfirmed)
		actual, expected := [2]int64{record.FlushCut, record.ReleasedCut}, [2]int64{previous.FlushCut, previous.ReleasedCut}
		if second%10 == 0 {
			if expected[0] = second; second >= 50 {
				expected[1] = second - 33
			}
		}
		if actual != expected {
			t.Fatalf("second=%d: the flushed and released cuts are %v, expected %v", second, actual, expected)
		}
	}
}

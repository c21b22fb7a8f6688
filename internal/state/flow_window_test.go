package state

import (
	"testing"
	"time"
)

func TestDecideStopsAtTheCutThatReleasesTheFlushCut(t *testing.T) {
	for name, test := range map[string]struct {
		flushCut, releasingCut int64
		skippedStreamLateness  time.Duration
		expected               int64
	}{
		"an open window":                {flushCut: 90, expected: 105},
		"a closed window":               {flushCut: 20, expected: 60},
		"a later releasing cut":         {flushCut: 20, releasingCut: 75, expected: 80},
		"a missing stream":              {flushCut: 20, skippedStreamLateness: MissingTimeout, expected: 60},
		"a skipped stream has returned": {flushCut: 20, skippedStreamLateness: Tick, expected: 70},
	} {
		snapshot := &Snapshot{Settings: Settings{Hold: DefaultHold}, Cursors: NewCursors(1)}
		coordinator, cursor := &snapshot.Coordinator, &snapshot.Cursors.Decide[0]
		coordinator.FlushCut, coordinator.ReleasingCut, coordinator.Latest.Cut = test.flushCut, test.releasingCut, 105
		for number := int64(10); number <= 100; number += 10 {
			uptime := time.Duration(number) * time.Second
			snapshot.Cuts = append(snapshot.Cuts, &Cut{Watermark: Watermark{Cut: number}, Uptime: uptime, ResponsiveUptime: uptime})
		}
		if test.skippedStreamLateness > 0 {
			cursor.UnreadableStreams, cursor.Responsive = []StreamID{1}, &Progress{Cut: 60}
			coordinator.LateStreams = map[StreamID]time.Duration{1: test.skippedStreamLateness}
		}
		if actual := snapshot.FindDecideCut().Cut; actual != test.expected {
			t.Errorf("%s: the cut is %d, expected %d", name, actual, test.expected)
		}
	}
}

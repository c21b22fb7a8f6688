package search

import (
	"encoding/binary"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestRecentSpanInAnOldMergedBlockKeepsItsTraceVisible(t *testing.T) {
	limits, summary := expiry{expiredBefore: 1200, longTraceSeconds: 110}, &decide.Summary{FirstSeen: 990, SpanCount: 2}
	blocks := []*state.Object{{Contents: state.Contents{MinTime: 1050, MaxTime: 1150}}}
	for windowStart, expected := range map[int64]bool{1099: true, 1100: false} {
		const endTimeTag = 8<<3 | 1
		encoded := binary.LittleEndian.AppendUint64([]byte{endTimeTag}, uint64(windowStart)*1e9)
		found := [][]traceblock.StoredSpan{{{Reason: traceblock.ReasonError, WindowStart: windowStart, Encoded: encoded}}}
		if actual := limits.hidesTrace(summary, blocks, found); actual != expected {
			t.Errorf("window_start=%d: hidesTrace is %v, expected %v", windowStart, actual, expected)
		}
	}
}

func TestTraceRetentionHidesSingleSpansOnlyOfKeptTraces(t *testing.T) {
	limits := expiry{expiredBefore: 1000, longTraceSeconds: 110}
	blocks := []*state.Object{{Contents: state.Contents{MinTime: 990, MaxTime: 995}}}
	found := [][]traceblock.StoredSpan{{{Reason: traceblock.ReasonRulesUnavailable}}}
	for reason, expected := range map[traceblock.Reason]bool{traceblock.ReasonNone: false, traceblock.ReasonError: true} {
		summary := &decide.Summary{FirstSeen: 990, SpanCount: 2, KeepReason: reason}
		if actual := limits.hidesTrace(summary, blocks, found); actual != expected {
			t.Errorf("keep_reason=%s: hidesTrace is %v, expected %v", reason, actual, expected)
		}
	}
}

func TestTraceIsHiddenOnlyAfterItsLastSpanReachesRetention(t *testing.T) {
	summary := &decide.Summary{FirstSeen: 100, LastCut: 700, SpanCount: 3, KeepReason: traceblock.ReasonError}
	// Cut 700 was at the time 800. The span's end time is 0.
	blocks := []*state.Object{{Contents: state.Contents{MinTime: 640, MaxTime: 2000, PrecedingCut: 500}}}
	for _, reason := range []traceblock.Reason{traceblock.ReasonError, traceblock.ReasonOutOfWindow} {
		for expiredBefore, expected := range map[int64]bool{800: false, 801: true} {
			limits := expiry{expiredBefore: expiredBefore, longTraceSeconds: 5000, storageDelaySeconds: 40}
			found := [][]traceblock.StoredSpan{{{Reason: reason}}}
			if actual := limits.hidesTrace(summary, blocks, found); actual != expected {
				t.Errorf("reason=%s expired_before=%d: hidesTrace is %v, expected %v", reason, expiredBefore, actual, expected)
			}
		}
	}
}

package stream

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// appendNumber appends the payload "+N" to chain, or "N" standalone.
func appendNumber(appender *Appender, chain *Chain, number int, lowestWindow int64) error {
	return appender.AppendToChain(ChainedRecord{
		Chain: chain, Payload: fmt.Append(nil, "+", number), HandleEnqueue: func(bool) {},
		EncodeStandalone: func() []byte { return fmt.Append(nil, number) },
	}, lowestWindow)
}

// formatPayloads omits the long ones.
func (node *testNode) formatPayloads(id state.StreamID) string {
	var payloads []string
	for unread := (Range{ID: id, End: math.MaxInt64}); ; {
		records := Records{start: unread.Start, data: mustSucceed(node.getOrCreateReplica(id, 1).readRecords(unread, nil))}
		if unread.Start = records.End(); len(records.data) == 0 {
			return strings.Join(payloads, " ")
		}
		for _, payload := range records.All() {
			if len(payload) < 10 {
				payloads = append(payloads, string(payload))
			}
		}
	}
}

// Each case runs after the record 1 of a chain, and before its records 3 and 4.
func TestChainEndsAtFirstRecordThatItsStreamLacks(t *testing.T) {
	type fixture struct {
		*Appender
		nodes []*testNode
		chain *Chain
	}
	appendSecond := func(test fixture) { mustSucceed(0, appendNumber(test.Appender, test.chain, 2, 100)) }
	for name, testCase := range map[string]struct {
		run      func(test fixture)
		expected [2]string // By stream.
	}{
		"no event": {appendSecond, [2]string{"+1 +2 +3 +4"}},
		"standalone record": {func(test fixture) {
			mustSucceed(0, test.Append([]byte("2"), 1, 100))
		}, [2]string{"+1 2 +3 +4"}},
		"floor rose": {func(test fixture) {
			test.BuildReports(20)
			if err := appendNumber(test.Appender, test.chain, 2, 10); !errors.Is(err, ErrFloorRose) {
				t.Errorf("the error is %v, expected ErrFloorRose", err)
			}
		}, [2]string{"+1 3 4"}},
		"failed peer": {func(test fixture) {
			test.nodes[1].disk.FailingCount++
			appendSecond(test)
		}, [2]string{"+1 +2", "2 3 4"}},
		"hedge": {func(test fixture) {
			test.nodes[1].disk.StallCount++
			appendSecond(test)
		}, [2]string{"+1 +2", "2 3 4"}},
		"rotation and return": {func(test fixture) {
			test.rotateStreams(test.writers[0], 0)
			appendSecond(test)
			test.writers = []*writer{test.writers[1], test.writers[0]}
		}, [2]string{"+1 3 4", "2"}},
		"newer chain": {func(test fixture) {
			mustSucceed(0, appendNumber(test.Appender, new(Chain), 2, 100))
		}, [2]string{"+1 +2 3 4"}},
		"distant start": {func(test fixture) {
			mustSucceed(0, test.Append(make([]byte, MaxChainBytes), 1, 100))
		}, [2]string{"+1 3 4"}},
		"reduced to its end": {func(test fixture) {
			if !test.writers[0].endChainAt(test.writers[0].enqueuedPosition) {
				t.Error("the chain has not ended at the stream's end")
			}
		}, [2]string{"+1 3 4"}},
		"reduced in part": {func(test fixture) {
			end := test.writers[0].enqueuedPosition
			if appendSecond(test); test.writers[0].endChainAt(end) {
				t.Error("the chain has ended before the stream's end")
			}
		}, [2]string{"+1 +2 +3 +4"}},
	} {
		runNodes(t, 3, func(nodes []*testNode) {
			test := fixture{Appender: NewAppender(nodes[0].Store, func() {}), nodes: nodes, chain: new(Chain)}
			addStream(test.Appender, 1, nodes[1].address)
			addStream(test.Appender, 2, nodes[2].address)
			mustSucceed(0, appendNumber(test.Appender, test.chain, 1, 100))
			testCase.run(test)
			platform.Sleep(nodes[0].process, time.Millisecond)
			mustSucceed(0, errors.Join(appendNumber(test.Appender, test.chain, 3, 100), appendNumber(test.Appender, test.chain, 4, 100)))
			if actual := [2]string{nodes[0].formatPayloads(1), nodes[0].formatPayloads(2)}; actual != testCase.expected {
				t.Errorf("%s: the streams have %q, expected %q", name, actual, testCase.expected)
			}
		})
	}
}

func TestReplicaFreesOnlyRecordsBeforeRetainedPosition(t *testing.T) {
	runNode(t, func(node *testNode) {
		for index := range 4 {
			mustSucceed(0, node.commitRecords(index, 1))
		}
		directive := state.StreamDirective{ID: 1, ReducedPosition: 3 * testRecordBytes, RetainedBytes: 2 * testRecordBytes}
		poll := &state.Poll{View: &state.View{Revision: 2}, StoredRevision: 2, Streams: []state.StreamDirective{directive}}
		node.ApplyPoll(poll)
		node.expectRecords(1, 1, 2, 3)
	})
}

func TestSalvageSkipsChainWithoutItsStart(t *testing.T) {
	runNodes(t, 2, func(nodes []*testNode) {
		holder := nodes[1]
		holder.environment.Self.Process = state.Process{ID: "holder", Address: holder.address}
		chainStarts := []int64{0, 0, 2, 0, 4, 4} // By record. The third is standalone.
		for index := range chainStarts {
			mustSucceed(0, holder.commitRecords(index, 1))
		}
		salvage := Salvage{Environment: nodes[0].environment, FindChainStart: func(position int64, _ []byte) (int64, bool) {
			return chainStarts[position/testRecordBytes] * testRecordBytes, true
		}}
		var actual []int64
		for index := range int64(len(chainStarts)) {
			run := Range{ID: 1, Start: index * testRecordBytes, End: int64(len(chainStarts)) * testRecordBytes}
			start := mustSucceed(salvage.skipIncompleteChain([]remainder{{Range: run, node: &holder.environment.Self}}, run))
			actual = append(actual, start/testRecordBytes)
		}
		if expected := []int64{0, 4, 4, 4, 4, 6}; !slices.Equal(actual, expected) {
			t.Errorf("the first salvaged records are %v, expected %v", actual, expected)
		}
	})
}

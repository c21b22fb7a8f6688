package stream

import (
	"math"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestRotationSpreadsTheBacklogOverIndependentPeers(t *testing.T) {
	const recordBytes, recordCount, maxExcessBytes = 100, 30, 250
	for name, testCase := range map[string]struct {
		sharedDomainCounts, expectedRecordCounts []int
	}{
		"equal peers":           {[]int{0, 0, 0}, []int{12, 9, 9}},
		"one peer in this zone": {[]int{0, 1, 0}, []int{15, 0, 15}},
		"no equal peer":         {[]int{0, 1, 2}, []int{recordCount, 0, 0}},
	} {
		runNodes(t, 4, func(nodes []*testNode) {
			appender := NewAppender(nodes[0].Store, func() {})
			for index, count := range testCase.sharedDomainCounts {
				addStream(appender, state.StreamID(index+1), nodes[index+1].address)
				appender.writers[index].peer.SharedDomainCount = count
			}
			writers := appender.listWriters()
			for range recordCount {
				mustSucceed(0, appender.Append(make([]byte, recordBytes-recordHeaderBytes), 1, math.MaxInt64))
				appender.rotateStreams(appender.listWriters()[0], maxExcessBytes)
			}
			var actual []int
			for _, writer := range writers {
				actual = append(actual, int(writer.getBacklogBytes()/recordBytes))
			}
			if !slices.Equal(actual, testCase.expectedRecordCounts) {
				t.Errorf("%s: the streams have %v records, expected %v", name, actual, testCase.expectedRecordCounts)
			}
		})
	}
}

func TestFullStreamRefusesBelowTheCollectorsLimit(t *testing.T) {
	runNodes(t, 2, func(nodes []*testNode) {
		appender := NewAppender(nodes[0].Store, func() {})
		addStream(appender, 1, nodes[1].address)
		for _, backlogBytes := range []int64{maxStreamBacklogBytes, maxStreamBacklogBytes + 1} {
			appender.writers[0].local.durableEnd = backlogBytes
			if err := appender.CheckCapacity(MaxBacklogBytes); (err != nil) != (backlogBytes > maxStreamBacklogBytes) {
				t.Errorf("the error is %v with %d bytes, expected one only above the limit", err, backlogBytes)
			}
		}
	})
}

//go:build longtests

package simulation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// sendLargeBlock sends several flushes of traces of one customer, whose merged block is too large to be merged again.
func (cluster *cluster) sendLargeBlock(customer int) {
	const spanCount, payloadBytes = 36, 950_000
	var spans []testSpan
	random := rand.NewChaCha8([32]byte{byte(customer)})
	for index := range spanCount {
		span := testSpan{traceID: pcommon.TraceID{byte(customer), byte(index + 1)}, endTime: cluster.Now().Add(time.Duration(index)), customer: customer, isError: true}
		span.payload = make([]byte, payloadBytes)
		_, _ = random.Read(span.payload) // It never fails.
		if spans = append(spans, span); len(spans) == spanCount/4 {
			cluster.sendUntilFinal(spans...)
			cluster.sleep(cluster.settings.FlushInterval)
			spans = nil
		}
	}
}

// It takes about 4 GB of memory.
func TestSearchReadsOnlyBlocksThatBlockIndexSelects(t *testing.T) {
	const period, blockCount, searchedCustomer = 5 * time.Minute, 4, 1
	runScenario(t, func(cluster *cluster) {
		cluster.startBucket(25 * time.Minute)
		for customer := range blockCount {
			cluster.sleep(cluster.Now().Truncate(period).Add(period).Sub(cluster.Now()))
			cluster.sendLargeBlock(customer)
		}
		cluster.sleep(period)
		cluster.restartAcross(func() { cluster.bucket.uploadAge = 10 * time.Second })
		cluster.waitUntil(recoveryTimeout, cluster.checkUploaded)
		blocks := slices.SortedFunc(slices.Values(cluster.readSnapshot().ListObjects(state.CollectionBlocks)),
			func(left, right *state.Object) int { return int(left.MaxTime - right.MaxTime) })
		if len(blocks) != blockCount || blocks[blockCount-1].IndexedSince != blocks[0].MaxTime {
			t.Errorf("there are %d blocks, expected %d of which the last indexes the others", len(blocks), blockCount)
			return
		}
		for _, customer := range []int{0, 2} { // A read of these would fail.
			cluster.bucket.values[object.FormatUploadedKey(blocks[customer])] = []byte{}
		}
		searcher, err := cluster.getQueryService().GetSearcher()
		cluster.failures = append(cluster.failures, err)
		result, err := searcher.SearchTraces(t.Context(), search.TraceQuery{
			Filter: fmt.Sprintf("{ span.customer = %d }", searchedCustomer), Limit: 2,
			Times: search.TimeRange{Start: 1, End: cluster.Now().Unix()},
		})
		var actual []pcommon.TraceID
		for _, trace := range result.Traces {
			actual = append(actual, pcommon.TraceID(trace.ID))
		}
		if expected := []pcommon.TraceID{{searchedCustomer, 36}, {searchedCustomer, 35}}; err != nil || !slices.Equal(actual, expected) {
			t.Errorf("the search returned %v with the error %v, expected %v", actual, err, expected)
		}
	}, setShortTimeouts)
}

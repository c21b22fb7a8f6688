package simulation_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestBucketOutageLeavesSlotForRecentSearch(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		oldTime := cluster.Now()
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sleep(3 * time.Minute)
		cluster.bucket.outageCount++
		recentTime := cluster.Now()
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		for range 8 {
			cluster.startActivity(0, func() { cluster.searchFrom(oldTime) })
		}
		cluster.sleep(time.Second)
		if response, elapsed := cluster.searchFrom(recentTime); response.Code == http.StatusTooManyRequests {
			violation = fmt.Errorf("the recent search got 429 %q after %s, expected 200", response.Body, elapsed)
		}
		cluster.sleep(time.Minute)
	})
	if violation != nil {
		t.Error(violation)
	}
}

package simulation_test

import (
	"fmt"
	"net/http"
	"strings"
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

func TestRecentSearchesWorkWhileOnlyWorkersCannotReachBucket(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(run *cluster, _ func(...testSpan)) {
		run.startBucket(10 * time.Second)
		queryCluster := new(*run) // A node uses the bucket of the cluster value that started it.
		queryCluster.bucket = new(*run.bucket)
		run.queryMachine.killNode()
		queryCluster.startNode(run.queryMachine)
		run.sendErrorRoot(lateErrorTraceID, 0)
		run.sleep(3 * time.Minute)
		run.bucket.outageCount++
		recentTime := run.Now()
		run.sendErrorRoot(wholeTraceID, 0)
		run.sleep(time.Minute)
		for index := range 12 {
			run.startActivity(time.Duration(index)*100*time.Millisecond, func() {
				response, elapsed := run.searchFrom(recentTime)
				if !strings.Contains(response.Body.String(), wholeTraceID.String()) || elapsed > 3*time.Second {
					t.Errorf("the search got %q after %s, expected trace %s within 3s", response.Body, elapsed, wholeTraceID)
				}
			})
		}
		run.sleep(time.Minute)
	})
}

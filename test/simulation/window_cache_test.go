package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

func TestRepeatedScanOfSelectedGroupsSeesLateSpansBeforeTheSeal(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 15000, 1, func(cluster *cluster) {
		source, endTime := query.NewResultSource(cluster.getQueryService()), cluster.Now().Add(50*time.Second)
		customers := []string{"9999", "7", "20000", "20001", "14000"}
		groups := query.GroupSelection{{Candidates: customers, Matches: func(label string) bool { return slices.Contains(customers, label) }}}
		for index, expected := range []struct {
			rowCount int
			isSealed bool
		}{{4, false}, {5, false}, {5, true}} {
			if !expected.isSealed {
				span := testSpan{traceID: pcommon.TraceID{2: 1}, index: index, customer: 20000 + index, endTime: endTime}
				cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span})
			}
			cluster.waitUntil(recoveryTimeout, func() error {
				snapshot, err := source.OpenSnapshot()
				if err != nil {
					return err
				}
				defer snapshot.Release()
				rowCount, isSealed := 0, snapshot.FindSealedBoundary() > endTime.Unix()
				selection := query.RowSelection{Rule: snapshot.Timeline.Versions["usage"][0], LastWindowEnd: endTime.Unix() + 60, Groups: groups}
				err = snapshot.ScanRows(t.Context(), selection, func(merge.ResultKey, []byte) error { rowCount++; return nil })
				if err == nil && (rowCount != expected.rowCount || isSealed != expected.isSealed) {
					return fmt.Errorf("rowCount=%d isSealed=%t, expected %+v", rowCount, isSealed, expected)
				}
				return err
			})
		}
	})
}

func TestRepeatedScanOfAnUnsealedWindowReadsNoObject(t *testing.T) {
	t.Parallel()
	const customerCount = 15000 // Enough for runs that are not cached with their index.
	runWithCustomers(t, customerCount, 1, func(cluster *cluster) {
		source, rowCount := query.NewResultSource(cluster.getQueryService()), 0
		var snapshot *query.ResultSnapshot
		scanRows := func() error {
			rowCount = 0
			selection := query.RowSelection{
				Rule: snapshot.Timeline.Versions["usage"][0], FirstWindowEnd: snapshot.FindSealedBoundary() + 1, LastWindowEnd: cluster.Now().Unix() + 60,
				Groups: query.GroupSelection{{Matches: func(label string) bool { return label == "7" }}},
			}
			if err := snapshot.ScanRows(t.Context(), selection, func(merge.ResultKey, []byte) error { rowCount++; return nil }); err != nil || rowCount == 1 {
				return err
			}
			return fmt.Errorf("the scan has %d rows, expected 1", rowCount)
		}
		cluster.waitUntil(recoveryTimeout, func() (err error) {
			if snapshot, err = source.OpenSnapshot(); err != nil {
				return err
			}
			defer snapshot.Release()
			return scanRows()
		})
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			worker.killNode()
		}
		cluster.failures = append(cluster.failures, scanRows())
	})
}

// A scan of all groups has too many pages for the page cache.
func TestWorkerReadsRemoteRunsOnce(t *testing.T) {
	t.Parallel()
	const customerCount = 60000
	runWithCustomers(t, customerCount, 1, func(cluster *cluster) {
		countRows := func(worker *machine, groupsKey string) (rowCount, readBytes int) {
			snapshot, err := query.NewResultSource(worker.node.Query()).OpenSnapshot()
			if err == nil {
				defer snapshot.Release()
				cluster.network.Traffic = map[string]simulation.Traffic{}
				selection := query.RowSelection{Rule: snapshot.Timeline.Versions["usage"][0], LastWindowEnd: cluster.Now().Unix() + 60, GroupsKey: groupsKey}
				err = snapshot.ScanObjects(t.Context(), selection, func(merge.ResultKey, []byte) error { rowCount++; return nil })
			}
			cluster.failures = append(cluster.failures, err)
			return rowCount, cluster.network.Traffic[transport.MethodReadObject.String()].ByteCount
		}
		cluster.waitUntil(recoveryTimeout, func() error {
			if rowCount, _ := countRows(cluster.listMachines(state.RoleWorker)[0], ""); rowCount < customerCount-1 {
				return fmt.Errorf("the scan has %d rows, expected %d", rowCount, customerCount-1)
			}
			return nil
		})
		var firstBytes, secondBytes int
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			_, first := countRows(worker, "first")
			_, second := countRows(worker, "second")
			firstBytes, secondBytes = firstBytes+first, secondBytes+second
		}
		if firstBytes < customerCount || secondBytes > firstBytes/10 {
			t.Errorf("the first scans have read %d bytes from other workers, and the second ones %d, expected almost none", firstBytes, secondBytes)
		}
	})
}

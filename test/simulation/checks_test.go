package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

func (cluster *cluster) readSnapshot() *state.Snapshot {
	snapshot, err := state.NewReader(state.OpenCatalog(cluster.meta), cluster.settings).ReadAll(meta.SelectPrefix(state.ObjectPrefix))
	if err != nil {
		panic(err)
	}
	return snapshot
}

// checkRedundant fails unless every node has joined, and the cluster says that it tolerates the loss of a disk.
func (cluster *cluster) checkRedundant() error {
	for _, target := range cluster.machines {
		if target.node == nil || target.node.Query().CheckStarted() != nil {
			return fmt.Errorf("%s has not started", target.id)
		}
	}
	status, err := cluster.getQueryService().GetStatus(context.Background())
	if err == nil && !status.Redundant {
		return fmt.Errorf("the cluster is not redundant: %+v", status)
	}
	return err
}

func (cluster *cluster) checkSealed() error {
	isSealed, err := cluster.history.IsSealed(context.Background(), cluster.getQueryService())
	if err == nil && !isSealed {
		status, err := cluster.getQueryService().GetStatus(context.Background())
		return errors.Join(fmt.Errorf("a window is not sealed: %+v", status), err)
	}
	return err
}

// checkMarkerFiles bounds the empty files that name the disk's ID, its epoch and the origins of objects.
func (cluster *cluster) checkMarkerFiles(snapshot *state.Snapshot, target *machine, paths []string) error {
	var maxWriterCount, maxBucketCount int
	if slices.Contains(target.roles, state.RoleWorker) {
		maxWriterCount = cluster.workerStartCount
		if cluster.bucket != nil {
			maxBucketCount = 1
		}
	}
	for _, limit := range []struct {
		prefix   string
		maxCount int
	}{
		{roles.DiskIDFilePrefix, 1},
		{roles.DiskEpochFilePrefix, 1},
		{object.KnownOriginFilePrefix + "writer-", maxWriterCount},
		{object.KnownOriginFilePrefix + "bucket-", maxBucketCount},
		{object.KnownOriginFilePrefix, maxWriterCount + maxBucketCount},
	} {
		lacksPrefix := func(path string) bool { return !strings.HasPrefix(path, limit.prefix) }
		if count := len(slices.DeleteFunc(slices.Clone(paths), lacksPrefix)); count > limit.maxCount {
			return fmt.Errorf("%d start with %s, expected at most %d", count, limit.prefix, limit.maxCount)
		}
	}
	var firstHour int64
	for index, stored := range slices.Concat(snapshot.ListObjects(state.CollectionBlocks), snapshot.ListObjects(state.CollectionResults)) {
		if hour := stored.MaxTime / state.ToSeconds(time.Hour); index == 0 || hour < firstHour {
			firstHour = hour
		}
	}
	hasFile := map[string]bool{}
	for _, path := range paths {
		if suffix, isOrigin := strings.CutPrefix(path, object.KnownOriginFilePrefix); isOrigin {
			origin, hourText, _ := strings.Cut(suffix, ".")
			if hour, err := strconv.ParseInt(hourText, 10, 64); err != nil || hour < firstHour || hasFile[origin] {
				return fmt.Errorf("%s remains, expected one file per origin, of hour %d or later", path, firstHour)
			}
			hasFile[origin] = true
		}
	}
	return nil
}

// fileMismatchError holds the sorted paths of the files and of the catalog's copies.
type fileMismatchError struct{ actual, expected []string }

func (mismatch fileMismatchError) Error() string {
	return fmt.Sprintf("files are %v, expected %v", mismatch.actual, mismatch.expected)
}

// isOnlyNewGarbage reports whether current is only about unlisted files that were not unlisted at earlier.
func isOnlyNewGarbage(earlier, current error) bool {
	before, _ := errors.AsType[fileMismatchError](earlier)
	after, isMismatch := errors.AsType[fileMismatchError](current)
	isMissing := func(path string) bool { return !slices.Contains(after.actual, path) }
	isOldGarbage := func(path string) bool {
		return !slices.Contains(after.expected, path) && slices.Contains(before.actual, path) && !slices.Contains(before.expected, path)
	}
	return isMismatch && before.actual != nil && !slices.ContainsFunc(after.expected, isMissing) && !slices.ContainsFunc(after.actual, isOldGarbage)
}

// checkNoGarbage fails unless the files are exactly the catalog's copies, and no fault has left records behind.
func (cluster *cluster) checkNoGarbage() error {
	snapshot := cluster.readSnapshot()
	var actual, expected []string
	for _, object := range snapshot.Objects {
		for _, holder := range object.Holders {
			expected = append(expected, fmt.Sprintf("%s/objects/%s.v1", holder, object.Name))
		}
	}
	for _, target := range cluster.machines {
		paths := target.disk.ListPaths()
		if err := cluster.checkMarkerFiles(snapshot, target, paths); err != nil {
			return fmt.Errorf("%s has the files %v: %w", target.id, paths, err)
		}
		for _, path := range paths {
			namesNode := slices.ContainsFunc(snapshot.Nodes, func(node *state.Node) bool {
				if node.HasRole(state.RoleWorker) {
					return path == object.KnownWorkerFilePrefix+node.ID
				}
				return node.HasRole(state.RoleCollector) && path == object.KnownCollectorFilePrefix+node.ID
			})
			namesOrigin := strings.HasPrefix(path, object.KnownOriginFilePrefix)
			identifiesDisk := strings.HasPrefix(path, roles.DiskIDFilePrefix) || strings.HasPrefix(path, roles.DiskEpochFilePrefix)
			if !identifiesDisk && !namesNode && !namesOrigin {
				actual = append(actual, target.id+"/"+path)
			}
		}
	}
	if cluster.bucket != nil { // Every window's results are uploaded, so some copies always await deletion.
		isResult := func(path string) bool { return strings.Contains(path, "/results.") }
		actual, expected = slices.DeleteFunc(actual, isResult), slices.DeleteFunc(expected, isResult)
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		return fileMismatchError{actual, expected}
	}
	if limit := 3 * len(cluster.listMachines(state.RoleCollector)); len(snapshot.Streams) > limit || len(snapshot.Outputs) > 0 {
		return fmt.Errorf("%d streams and %d outputs remain, expected at most %d and 0", len(snapshot.Streams), len(snapshot.Outputs), limit)
	}
	for _, collection := range append([]state.Collection{state.CollectionStreams, state.CollectionOutputs, state.CollectionDeferred, state.CollectionRuns}, state.JoinCollections...) {
		if objects := snapshot.ListObjects(collection); len(objects) > 0 {
			return fmt.Errorf("object %s remains after all windows have sealed", objects[0].Name)
		}
	}
	return nil
}

// waitUntilNoGarbage starts the timeout of checkNoGarbage when the sealed large windows are merged, because each
// commit of a merge leaves new garbage. With lowerLargeRuleThresholds, a window can need over 1,000 commits, one
// per tick. largeStepTimeout detects merges that stall, and largeMergeTimeout those that commit without finishing.
func (cluster *cluster) waitUntilNoGarbage() bool {
	const largeStepTimeout, largeMergeTimeout = time.Minute, time.Hour
	snapshot, deadline := cluster.readSnapshot(), cluster.Elapsed()+largeMergeTimeout
	for sealedBefore := snapshot.FindJoinSealedBoundary(); snapshot.FindFinalizedBoundary() < sealedBefore; {
		windows := snapshot.LargeWindows
		hasAdvanced := func(window *state.LargeWindow) bool {
			return !snapshot.CanCommit(state.Guard{Record: window.FormatName(), Revision: window.Revision})
		}
		checkProgress := func() error {
			snapshot = cluster.readSnapshot()
			if cluster.Elapsed() > deadline || !slices.ContainsFunc(windows, hasAdvanced) {
				return fmt.Errorf("%d large windows remain, expected progress and none at %s", len(windows), deadline)
			}
			return nil
		}
		if !cluster.waitUntil(largeStepTimeout, checkProgress) {
			return false
		}
	}
	// The partitions compact in turn over 5 minutes, so with many of them some always has new garbage. The timeout
	// therefore starts once more if no copy is missing, and all garbage is less than a minute old.
	var earlier, current error
	earlierTime := cluster.Elapsed() + recoveryTimeout - time.Minute
	return cluster.waitUntil(recoveryTimeout, func() error {
		if current = cluster.checkNoGarbage(); cluster.Elapsed() <= earlierTime {
			earlier = current
		} else if cluster.Elapsed() >= earlierTime+time.Minute-time.Second && isOnlyNewGarbage(earlier, current) {
			return nil
		}
		return current
	}) && (current == nil || cluster.waitUntil(recoveryTimeout, cluster.checkNoGarbage))
}

// checkPromises waits for the clients, the faults and the last seal, and then checks the history.
func (cluster *cluster) checkPromises() {
	for cluster.runningCount > 0 {
		cluster.sleep(time.Second)
	}
	if !cluster.waitUntil(recoveryTimeout, cluster.checkSealed) || !cluster.waitUntilNoGarbage() {
		return
	}
	cluster.waitUntil(time.Minute, func() error {
		report, err := verify.Check(context.Background(), cluster.history, cluster.getQueryService())
		if err == nil {
			cluster.newLogger("check").Info(report.String())
			cluster.failures = append(cluster.failures, report.Err())
		}
		return err
	})
}

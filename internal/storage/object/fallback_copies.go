package object

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// A PromQL counter depends on the 24 hours before its range, so an outage of the bucket would fail alerts on current
// windows. The former holders of recent results therefore keep their copies after the upload, while they have room.
// Those are a cache: nothing verifies or repairs them, and only a failure of the bucket makes a reader use them.
const (
	// fallbackSeconds is how long after its last window an object has such copies.
	fallbackSeconds = 26 * 3600
	// maxLargeFallbackBytes excludes the results of a large rule, whose upload must free their space.
	maxLargeFallbackBytes = 1 << 20
	// After a failure of the bucket, readers try those copies first for bucketFailureMemory.
	bucketFailureMemory = 5 * time.Minute
)

func needsFallback(object *state.Object, view *state.View) bool {
	return strings.HasPrefix(object.Name, string(state.CollectionResults)+".") && object.MaxTime+fallbackSeconds > view.ClusterTime &&
		(object.RuleVersion == 0 || object.Size <= maxLargeFallbackBytes)
}

// keepsFallbackCopy accepts a nil worker.
func keepsFallbackCopy(worker *state.Worker, object *state.Object, view *state.View) bool {
	return worker != nil && slices.Contains(object.FormerHolders, worker.ID) && needsFallback(object, view) &&
		!worker.Disk.IsNearlyFull && !worker.Disk.IsFull && !worker.Draining
}

// readWithFallback reads an uploaded object from the bucket or from a former holder.
func (client *Client) readWithFallback(object *state.Object, offset, size int64) ([]byte, error) {
	view, scheduler := client.environment.View.Get(), client.environment.Scheduler
	var workers []*state.Worker
	for _, id := range object.FormerHolders {
		if worker := view.FindWorker(id); keepsFallbackCopy(worker, object, view) && !worker.Unreachable {
			workers = append(workers, worker)
		}
	}
	if len(workers) > 0 && scheduler.Uptime() < time.Duration(client.avoidsBucketUntil.Load()) {
		if data, err := client.readAnyCopy(workers, Range{Object: object, Offset: offset, Size: size}, errors.New("no former holder has a copy")); err == nil {
			return data, nil
		}
		workers = nil
	}
	data, err := client.readUploaded(object, offset, size)
	if err == nil || len(workers) == 0 || errors.Is(err, errChecksumMismatch) { // Nothing else reports a damaged upload.
		return data, err
	}
	client.avoidsBucketUntil.Store(int64(scheduler.Uptime() + bucketFailureMemory))
	return client.readAnyCopy(workers, Range{Object: object, Offset: offset, Size: size}, err)
}

package compact

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	// sweepInterval bounds the number of billed requests.
	sweepInterval = 10 * time.Minute
	// maxUploadsPerPass lets a worker notice that it has lost the partition.
	maxUploadsPerPass = 8
	// passIntervalPerObject lengthens the time between successful passes, which bounds the cost of reading the catalog.
	passIntervalPerObject = 20 * time.Millisecond
)

// Uploader moves one partition's trace blocks and results to object storage, and deletes them there
// once they have expired. It has its own loop, so an outage of the storage delays no other task.
// The archive stays on the workers, because decide, and so sealing, reads it.
type Uploader struct {
	environment *state.Environment
	objects     *object.Client
	index       int
	uploadAge   time.Duration
	sweepers    map[state.Collection]*object.BucketSweeper

	nextPassTime, nextSweepTime time.Duration
	failure                     error // Of the latest pass.
	objectCount                 int   // Read by the latest pass.
}

// NewUploader returns the uploader of the partition with the given index.
func NewUploader(environment *state.Environment, objects *object.Client, index int, uploadAge time.Duration) *Uploader {
	uploader := &Uploader{environment: environment, objects: objects, index: index, uploadAge: uploadAge, sweepers: map[state.Collection]*object.BucketSweeper{}}
	for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults} {
		uploader.sweepers[collection] = object.NewBucketSweeper(objects, collection.SelectPartition(index))
	}
	return uploader
}

// Advance runs a pass if one is due, and returns the failure of the latest one.
func (uploader *Uploader) Advance(snapshot *state.Snapshot) error {
	now := uploader.environment.Scheduler.Uptime()
	if now < uploader.nextPassTime {
		return uploader.failure
	}
	uploader.nextPassTime, uploader.failure, uploader.objectCount = now+min(checkInterval, uploader.uploadAge), nil, 0
	if snapshot.IsSalvaging() { // The salvage restores a directory that the metadata has forgotten.
		var hasDirectory bool
		if hasDirectory, uploader.failure = uploader.objects.HasBucketDirectory(); !hasDirectory {
			return uploader.failure
		}
	}
	isSweepDue := now >= uploader.nextSweepTime
	var sweepFailure error
	for _, current := range listPolicies(snapshot) {
		if sweeper := uploader.sweepers[current.collection]; sweeper != nil {
			if isSweepDue && sweepFailure == nil {
				sweepFailure = sweeper.RunPass(current.retention+current.deletionDelay, snapshot.Coordinator.FindExpiryFloor(),
					current.retentionTime, snapshot.Coordinator.ClusterTime)
			}
			uploader.failure = cmp.Or(uploader.failure, uploader.uploadObjects(snapshot, current))
		}
	}
	if isSweepDue && sweepFailure == nil && uploader.CountMissingObjects() == 0 {
		uploader.nextSweepTime = now + min(sweepInterval, uploader.uploadAge)
	}
	uploader.failure = cmp.Or(uploader.failure, sweepFailure)
	if uploader.failure == nil && uploader.nextPassTime > now {
		uploader.nextPassTime = max(uploader.nextPassTime, min(now+time.Duration(uploader.objectCount)*passIntervalPerObject, uploader.nextSweepTime))
	}
	return uploader.failure
}

// CountMissingObjects returns the number of uploaded objects that the latest sweep did not find in the bucket.
// It is safe for concurrent use.
func (uploader *Uploader) CountMissingObjects() (count int) {
	for _, sweeper := range uploader.sweepers {
		count += sweeper.GetMissingCount()
	}
	return count
}

func (uploader *Uploader) uploadObjects(snapshot *state.Snapshot, current policy) error {
	objects, err := state.ReadRecords[state.Object](uploader.environment.Meta, current.collection.SelectPartition(uploader.index).Range())
	if err != nil {
		return err
	}
	uploader.objectCount += len(objects)
	objects, cutoff := current.selectUploadCandidates(snapshot, objects, uploader.uploadAge)
	due := slices.DeleteFunc(objects, func(stored *state.Object) bool {
		return stored.MaxTime >= cutoff || current.hasExpiringSpans(stored) || !uploader.sweepers[current.collection].HasClaimed(stored)
	})
	for index, stored := range due {
		if index == maxUploadsPerPass {
			uploader.nextPassTime = 0
			break
		}
		if err := uploader.objects.Upload(stored); err != nil {
			return fmt.Errorf("upload object %s, with %d objects due: %w", stored.Name, len(due)-index, err)
		}
	}
	return nil
}

// selectUploadCandidates overwrites objects with those whose upload awaits no merge. It is due if MaxTime < cutoff.
func (current policy) selectUploadCandidates(
	snapshot *state.Snapshot, objects []*state.Object, uploadAge time.Duration,
) (candidates []*state.Object, cutoff int64) {
	cutoff = snapshot.Coordinator.FindExpiryFloor() - state.ToSeconds(uploadAge)
	if snapshot.Coordinator.Refusal != "" { // The merge may lack the disk space that only uploads can free.
		return slices.DeleteFunc(objects, (*state.Object).IsUploaded), cutoff
	}
	return selectFullyMerged(objects, current.findMaxPeriod(uploadAge)), cutoff
}

// selectFullyMerged overwrites objects with those on the workers that have no other to be merged with in their period.
func selectFullyMerged(objects []*state.Object, maxPeriod time.Duration) []*state.Object {
	seconds, mergeableCounts := state.ToSeconds(maxPeriod), map[int64]int{}
	for _, stored := range objects {
		if isMergeable(stored) {
			mergeableCounts[stored.MaxTime/seconds]++
		}
	}
	return slices.DeleteFunc(objects, func(stored *state.Object) bool {
		return stored.IsUploaded() || (isMergeable(stored) && mergeableCounts[stored.MaxTime/seconds] > 1)
	})
}

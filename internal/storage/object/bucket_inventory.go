package object

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// BucketInventory is what the bucket has of one collection, whatever the catalog says.
type BucketInventory struct {
	// Uploaded holds its objects, without their size and all contents but MaxTime.
	Uploaded []*state.Object
	// Expired holds the catalog's uploads that a sweeper has deleted at the end of their retention.
	Expired []*state.Object
}

// RestoreBucketDirectory records the directory of origins if the metadata has forgotten it.
func (client *Client) RestoreBucketDirectory(origins Origins) error {
	directories := origins.listBucketDirectories()
	if len(directories) == 0 {
		return nil
	}
	if err := client.recordBucketDirectory(directories[0]); !errors.Is(err, meta.ErrConflict) {
		return err
	}
	return nil
}

// FetchBucketInventory lists collection, whose catalog entries are listed, in each directory that may have its uploads.
// An absent key means lost data, so it fails unless this worker's bucket is the cluster's.
func (client *Client) FetchBucketInventory(
	collection state.Collection, listed []*state.Object, origins Origins,
) (inventory BucketInventory, err error) {
	recorded, err := client.readBucketDirectory()
	if err != nil {
		return inventory, err
	}
	directories := append(origins.listBucketDirectories(), listUploadDirectories(listed)...)
	// The metadata keeps the directory of a bucket that the cluster has stopped using, and origins do not.
	if recorded != "" && (client.bucket != nil || !origins.isComplete) {
		directories = append(directories, recorded)
	}
	slices.Sort(directories)
	for _, directory := range slices.Compact(directories) {
		if err := client.checkBucketIsShared(directory, collection); err != nil {
			return inventory, fmt.Errorf("directory %s in object storage may have the last copy of an object: "+
				"give every worker the cluster's --s3-url: %w", directory, err)
		}
		if err := client.addDirectory(&inventory, directory, collection, listed); err != nil {
			return inventory, err
		}
	}
	return inventory, nil
}

// FetchForgottenUploads returns the uploaded trace blocks of those descendants of partition that a layout of partitionCount
// partitions lacks, because the metadata has forgotten a split. It must follow FetchBucketInventory, which checks the bucket.
func (client *Client) FetchForgottenUploads(partition, partitionCount int, origins Origins) ([]*state.Object, error) {
	var inventory BucketInventory
	for _, directory := range origins.listBucketDirectories() {
		// A claim precedes a partition's first upload, and claims are far fewer than blocks.
		prefix := fmt.Sprintf("%s/retention/%s.", directory, state.CollectionBlocks)
		claims, err := client.bucket.List(prefix)
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", prefix, err)
		}
		for descendant := partition + partitionCount; descendant < state.MaxPartitionCount; descendant += partitionCount {
			claimPrefix := fmt.Sprintf("%s%d-", prefix, descendant)
			if !slices.ContainsFunc(claims, func(key string) bool { return strings.HasPrefix(key, claimPrefix) }) {
				continue
			}
			if err := client.addDirectory(&inventory, directory, state.CollectionBlocks.SelectPartition(descendant), nil); err != nil {
				return nil, err
			}
		}
	}
	return inventory.Uploaded, nil
}

// checkBucketIsShared fails unless this worker's bucket has the marker of directory, and is that of the other workers.
// An outdated copy of the bucket has the marker too, but not a new key.
func (client *Client) checkBucketIsShared(directory string, collection state.Collection) error {
	if err := client.CheckMarker(directory); err != nil {
		return err
	}
	// The probe has the key of an expired object, so a sweeper deletes it after a crash.
	name := state.FormatObjectName(collection, state.Guard{Record: "probe"}, client.environment.Scheduler.GenerateRandom())
	probe := &state.Object{Name: name, BucketDirectory: directory}
	if err := client.bucket.Put(FormatUploadedKey(probe), []byte(directory)); err != nil {
		return err
	}
	return cmp.Or(client.checkUploadPresence(probe, true), client.bucket.Delete(FormatUploadedKey(probe)))
}

func (client *Client) addDirectory(
	inventory *BucketInventory, directory string, collection state.Collection, listed []*state.Object,
) error {
	keys, err := client.listKeys(directory, collection)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if name, maxTime, isObject := ParseUploadedFileName(path.Base(key)); isObject {
			uploaded := &state.Object{Name: name, BucketDirectory: directory, Contents: state.Contents{MaxTime: maxTime}}
			inventory.Uploaded = append(inventory.Uploaded, uploaded)
		}
	}
	// A range precedes the deletion of its objects, so the ranges are listed after the objects.
	ranges, err := client.listExpiredRanges(formatExpiredPrefix(directory, collection))
	for _, missing := range selectMissingUploads(listed, directory, keys) {
		times := expiredRange{first: missing.MaxTime, last: missing.MaxTime}
		if slices.ContainsFunc(ranges, func(expired expiredRange) bool { return expired.containsRange(times) }) {
			inventory.Expired = append(inventory.Expired, missing)
		}
	}
	return err
}

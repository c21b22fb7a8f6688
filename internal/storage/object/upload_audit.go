package object

import (
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const absenceCheckConcurrency = 8

// UploadAudit compares one collection's entries in the catalog with the bucket.
type UploadAudit struct {
	// MissingCount is the number of uploaded objects that the bucket lacks.
	MissingCount int
	// OldestMissing holds the names of those that no object in the bucket precedes, as after another cluster's sweep.
	OldestMissing map[string]bool
	// WallTime is the earlier of the cluster's and the bucket's Unix time. Unlike a retention time, it includes downtime.
	WallTime int64
}

// uploadListing is one collection in the bucket and in the catalog.
type uploadListing struct {
	keys []string
	// present and missing are the catalog's uploaded objects with and without a key.
	present, missing []*state.Object
}

func (client *Client) listUploads(directory string, collection state.Collection) (listing uploadListing, err error) {
	// An object is in the bucket for as long as it is in the catalog, so the catalog is read before and after the keys.
	before, err := client.environment.NewReader().Read(collection.Range())
	if err != nil {
		return listing, err
	}
	if listing.keys, err = client.bucket.List(fmt.Sprintf("%s/%s.", directory, collection)); err != nil {
		return listing, fmt.Errorf("list %s in object storage: %w", collection, err)
	}
	slices.Sort(listing.keys)
	for _, object := range before.Objects {
		if !object.IsUploaded() {
			continue
		}
		if _, isListed := slices.BinarySearch(listing.keys, FormatUploadedKey(object)); isListed {
			listing.present = append(listing.present, object)
		} else {
			listing.missing = append(listing.missing, object)
		}
	}
	if len(listing.missing) == 0 {
		return listing, nil
	}
	after, err := client.environment.NewReader().Read(collection.Range())
	if err != nil {
		return listing, err
	}
	listing.missing = slices.DeleteFunc(listing.missing, func(object *state.Object) bool {
		return after.FindObject(object.Name) == nil
	})
	return listing, nil
}

func (listing uploadListing) buildAudit(wallTime int64) *UploadAudit {
	audit := &UploadAudit{MissingCount: len(listing.missing), OldestMissing: map[string]bool{}, WallTime: wallTime}
	firstPresentTime := int64(math.MaxInt64)
	for _, object := range listing.present {
		firstPresentTime = min(firstPresentTime, object.MaxTime)
	}
	for _, object := range listing.missing {
		if object.MaxTime <= firstPresentTime {
			audit.OldestMissing[object.Name] = true
		}
	}
	return audit
}

// ListMissingUploads returns the catalog's uploaded objects that this node's bucket lacks.
// It fails if that bucket lacks the cluster's marker.
func (client *Client) ListMissingUploads() (missing []*state.Object, err error) {
	directory, err := client.readBucketDirectory()
	if directory == "" {
		return nil, err
	}
	if err := client.CheckMarker(directory); err != nil {
		return nil, err
	}
	for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults} {
		listing, err := client.listUploads(directory, collection)
		if err != nil {
			return nil, err
		}
		missing = append(missing, listing.missing...)
	}
	return missing, nil
}

// CheckUploadsAreAbsent fails unless the workers agree that the bucket has none of objects.
func (client *Client) CheckUploadsAreAbsent(objects []*state.Object) error {
	for batch := range slices.Chunk(objects, absenceCheckConcurrency) {
		checkObject := func(index int) error { return client.checkUploadPresence(batch[index], false) }
		if err := platform.RunParallel(client.environment.Scheduler, len(batch), len(batch), checkObject); err != nil {
			return err
		}
	}
	return nil
}

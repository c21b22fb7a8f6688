package object

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const absenceCheckConcurrency = 8

// uploadListing is one collection in the bucket and in the catalog.
type uploadListing struct {
	keys []string
	// missing holds the catalog's uploaded objects without a key.
	missing []*state.Object
}

// listKeys returns the sorted keys of a collection in one directory.
func (client *Client) listKeys(directory string, collection state.Collection) ([]string, error) {
	keys, err := client.bucket.List(fmt.Sprintf("%s/%s.", directory, collection))
	if err != nil {
		return nil, fmt.Errorf("list %s in object storage: %w", collection, err)
	}
	slices.Sort(keys)
	return keys, nil
}

func listUploadDirectories(objects []*state.Object) (directories []string) {
	for _, object := range objects {
		if object.IsUploaded() && !slices.Contains(directories, object.BucketDirectory) {
			directories = append(directories, object.BucketDirectory)
		}
	}
	return directories
}

// selectMissingUploads returns those of objects that were uploaded to directory, and are not among its sorted keys.
func selectMissingUploads(objects []*state.Object, directory string, keys []string) []*state.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(object *state.Object) bool {
		if !object.IsUploaded() || object.BucketDirectory != directory {
			return true
		}
		_, isPresent := slices.BinarySearch(keys, FormatUploadedKey(object))
		return isPresent
	})
}

func (client *Client) listUploads(directory string, collection state.Collection) (listing uploadListing, err error) {
	// An object is in the bucket for as long as it is in the catalog, so the catalog is read before and after the keys.
	before, err := client.environment.NewReader().Read(collection.Range())
	if err != nil {
		return listing, err
	}
	if listing.keys, err = client.listKeys(directory, collection); err != nil {
		return listing, err
	}
	for _, listedDirectory := range listUploadDirectories(before.Objects) {
		keys := listing.keys
		if listedDirectory != directory { // Only a salvage lists uploads in another directory.
			if keys, err = client.listKeys(listedDirectory, collection); err != nil {
				return listing, err
			}
		}
		listing.missing = append(listing.missing, selectMissingUploads(before.Objects, listedDirectory, keys)...)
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

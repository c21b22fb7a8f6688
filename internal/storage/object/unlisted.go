package object

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// maxFileBytes exceeds the size of every object's file.
const maxFileBytes = 1 << 40

// LocateObject returns object with the nodes that have its file as its holders.
func (inventory *Inventory) LocateObject(object *state.Object) *state.Object {
	located := *object
	if !object.IsUploaded() {
		located.Holders = inventory.nodeIDsByName[object.Name]
	}
	return &located
}

// ListUnlisted returns the objects that have a file and are not in snapshot. They lack their size and contents.
func (inventory *Inventory) ListUnlisted(snapshot *state.Snapshot) (unlisted []*state.Object) {
	for _, name := range slices.Sorted(maps.Keys(inventory.nodeIDsByName)) {
		if snapshot.FindObject(name) == nil {
			unlisted = append(unlisted, inventory.LocateObject(&state.Object{Name: name}))
		}
	}
	return unlisted
}

// RecordUpload replaces the holders in the catalog entry of object by a directory of the bucket.
func (client *Client) RecordUpload(object *state.Object, directory string) error {
	uploaded := *object
	uploaded.Holders, uploaded.BucketDirectory = nil, directory
	// The local copies are about to be deleted, so the upload must be readable to its end.
	if _, err := client.Read(&uploaded, object.Size-1, 1); err != nil {
		return err
	}
	if needsFallback(object, client.environment.View.Get()) {
		uploaded.FormerHolders = object.Holders
	}
	unchanged := meta.Condition{Key: object.Key, Revision: object.Revision}
	write := meta.Write{Key: object.Key, Value: state.Encode(uploaded)}
	_, err := client.environment.Meta.Commit([]meta.Condition{unchanged}, []meta.Write{write})
	return err
}

// MeasureObject returns the size of an object from that of its largest file, because another may be truncated.
func (client *Client) MeasureObject(snapshot *state.Snapshot, object *state.Object) (size int64, err error) {
	var fileBytes int64
	if object.IsUploaded() {
		fileBytes, err = client.bucket.ReadSize(FormatUploadedKey(object))
	}
	for _, id := range object.Holders {
		copyBytes, callErr := transport.CallJSON[int64](client.environment.Network, snapshot.FindNode(id).FormatTarget(),
			transport.MethodMeasureCopy, baseTimeout, object.Name)
		fileBytes, err = max(fileBytes, copyBytes), cmp.Or(err, callErr)
	}
	if fileBytes == 0 {
		return 0, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return computeDataSize(fileBytes), nil
}

// measureCopy returns the size of a copy's file, which is the first offset that cannot be read.
func (holder *Holder) measureCopy(name string) (int64, error) {
	file, err := holder.disk.OpenReadOnly(formatFileName(name))
	if err != nil {
		return 0, err
	}
	fileBytes := sort.Search(maxFileBytes, func(offset int) bool {
		count, readErr := file.ReadAt(make([]byte, 1), int64(offset))
		if !errors.Is(readErr, io.EOF) {
			err = cmp.Or(err, readErr)
		}
		return count == 0
	})
	return int64(fileBytes), errors.Join(err, file.Close())
}

package state

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
)

// MetadataIDKey holds a random string. Unlike the cluster ID, it stays the same when all addresses change.
const MetadataIDKey = RootPrefix + "metadata-id"

// GetOrCreateID returns the string that key holds. If key is absent, it first stores random there.
func GetOrCreateID(store meta.Store, key string, random uint64) (string, error) {
	stored, err := ReadRecords[string](store, meta.SelectKey(key))
	if err != nil {
		return "", err
	}
	if len(stored) > 0 {
		return *stored[0], nil
	}
	id := fmt.Sprintf("%016x", random)
	_, err = store.Commit([]meta.Condition{{Key: key}}, []meta.Write{{Key: key, Value: Encode(id)}})
	if errors.Is(err, meta.ErrConflict) {
		return GetOrCreateID(store, key, random)
	}
	return id, err
}

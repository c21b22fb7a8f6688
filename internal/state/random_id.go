package state

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// MetadataIDKey holds a random string. Unlike the cluster ID, it stays the same when all addresses change.
const MetadataIDKey = RootPrefix + "metadata-id"

// versionedIDSuffix follows the value of MetadataIDKey once the cluster has a VersionRecord. To release 0.4.0 the ID then
// differs from its directory's, so it reads the coordinator's record before it registers, and stops at that format version.
const versionedIDSuffix = "-versioned"

// TrimID returns the ID in a value of MetadataIDKey.
func TrimID(value string) string { return strings.TrimSuffix(value, versionedIDSuffix) }

// ListLegacyFenceWrites returns the writes that keep release 0.4.0 from registering.
func ListLegacyFenceWrites(store meta.Store) (writes []meta.Write, _ error) {
	stored, err := ReadRecords[string](store, meta.SelectKey(MetadataIDKey))
	for _, value := range stored {
		writes = append(writes, meta.Write{Key: MetadataIDKey, Value: Encode(TrimID(*value) + versionedIDSuffix)})
	}
	return writes, err
}

// GetOrCreateID returns the string that key holds. If key is absent, it first stores random there.
func GetOrCreateID(store meta.Store, key string, random uint64) (string, error) {
	stored, err := ReadRecords[string](store, meta.SelectKey(key))
	if err != nil {
		return "", err
	}
	if len(stored) > 0 {
		return TrimID(*stored[0]), nil
	}
	id := fmt.Sprintf("%016x", random)
	_, err = store.Commit([]meta.Condition{{Key: key}}, []meta.Write{{Key: key, Value: Encode(id)}})
	if errors.Is(err, meta.ErrConflict) {
		return GetOrCreateID(store, key, random)
	}
	return id, err
}

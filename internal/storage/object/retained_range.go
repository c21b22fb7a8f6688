package object

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/state"
)

// A stopped cluster renews no retentionClaim, although its downtime extends its retention. So each cluster also stores
// the range of times that it retains. That range does not expire, and binds every cluster that was copied from this one.
// It does not bind the original of a copy, because a deleted copy would then suspend the original's retention.

const retainedRangeFormat = "%012d-%012d"

// retainedRange holds the MaxTimes [first, last] of the uploads that one cluster retains.
type retainedRange struct{ first, last int64 }

func (retained retainedRange) encode() []byte {
	return fmt.Appendf(nil, retainedRangeFormat, retained.first, retained.last)
}

func formatRetainedKey(directory string, id clusterid.ID, collection state.Collection) string {
	return formatBucketKey(fmt.Sprintf("%s/retention/cluster-%016x", directory, id), string(collection))
}

// registerCluster adds this cluster's ID to the bucket record, and returns the IDs of those that it was copied from.
func (client *Client) registerCluster(id clusterid.ID) (originalIDs []clusterid.ID, err error) {
	store := client.environment.Meta
	records, err := state.ReadRecords[bucketRecord](store, meta.SelectKey(state.BucketKey))
	if err != nil || len(records) == 0 {
		return nil, err
	}
	record := records[0]
	if index := slices.Index(record.ClusterIDs, id); index >= 0 {
		return slices.Delete(record.ClusterIDs, index, index+1), nil
	}
	originalIDs, record.ClusterIDs = record.ClusterIDs, append(record.ClusterIDs, id)
	unchanged := meta.Condition{Key: state.BucketKey, Revision: record.Revision}
	_, err = store.Commit([]meta.Condition{unchanged}, []meta.Write{{Key: state.BucketKey, Value: state.Encode(record)}})
	if errors.Is(err, meta.ErrConflict) { // Another partition's sweeper has added it.
		return client.registerCluster(id)
	}
	return originalIDs, err
}

// publishRetainedRange returns the IDs of the clusters that this one was copied from.
func (sweeper *BucketSweeper) publishRetainedRange(directory string, retained retainedRange) ([]clusterid.ID, error) {
	client := sweeper.client
	id := client.environment.Cluster.ID()
	originalIDs, err := client.registerCluster(id)
	if err != nil {
		return nil, err
	}
	key := formatRetainedKey(directory, id, sweeper.collection)
	retained.first = max(retained.first, 0)
	if err := client.bucket.Put(key, retained.encode()); err != nil {
		return nil, fmt.Errorf("put retention claim %s: %w", key, err)
	}
	return originalIDs, nil
}

// omitRetainedByOriginal overwrites keys with those that the cluster originalID does not retain.
func (sweeper *BucketSweeper) omitRetainedByOriginal(keys []string, directory string, originalID clusterid.ID) ([]string, error) {
	bucket, key := sweeper.client.bucket, formatRetainedKey(directory, originalID, sweeper.collection)
	size, err := bucket.ReadSize(key)
	if size == 0 || err != nil { // An operator has deleted it.
		return keys, err
	}
	var retained retainedRange
	encoded, err := bucket.Read(key, 0, size)
	if err == nil {
		_, err = fmt.Sscanf(string(encoded), retainedRangeFormat, &retained.first, &retained.last)
	}
	if err != nil {
		return nil, fmt.Errorf("read retention claim %s: %w", key, err)
	}
	expiredCount := len(keys)
	keys = slices.DeleteFunc(keys, func(key string) bool {
		_, maxTime, _ := ParseUploadedFileName(path.Base(key))
		return retained.first <= maxTime && maxTime <= retained.last
	})
	if len(keys) < expiredCount && !sweeper.hasLoggedOriginal {
		sweeper.hasLoggedOriginal = true
		sweeper.client.environment.Logger.Warn("expired uploads stay in object storage for the cluster that this one was "+
			"copied or moved from: if that no longer exists, delete the keys with this prefix", "prefix", path.Dir(key)+"/")
	}
	return keys, nil
}

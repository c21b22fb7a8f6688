package object

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// BucketSweeper deletes one collection's expired objects from the bucket. It runs on a worker, which receives the pins.
// Absence from the catalog does not make an object garbage, because a copy of the cluster may list it.
type BucketSweeper struct {
	client     *Client
	collection state.Collection
	garbage    garbageTracker
	published  retentionClaim
}

// NewBucketSweeper returns the sweeper of one partition's collection.
func NewBucketSweeper(client *Client, collection state.Collection) *BucketSweeper {
	return &BucketSweeper{client: client, collection: collection}
}

// HasClaimed reports whether a claim of this sweeper covers object, which must not be uploaded before.
func (sweeper *BucketSweeper) HasClaimed(object *state.Object) bool {
	return object.MaxTime <= sweeper.published.maxTime
}

// RunPass claims retention for the objects up to maxTime, and deletes those that no claim retains at now. Both are Unix times.
func (sweeper *BucketSweeper) RunPass(retention time.Duration, maxTime, now int64) error {
	bucket := sweeper.client.bucket
	directory, err := sweeper.client.openBucketDirectory()
	if err != nil {
		return err
	}
	claimPrefix := fmt.Sprintf("%s/retention/%s-", directory, sweeper.collection)
	claim := retentionClaim{retentionSeconds: state.ToSeconds(retention), maxTime: maxTime}
	if err := bucket.Put(claim.formatKey(claimPrefix), []byte(sweeper.client.environment.Self.Address)); err != nil {
		return fmt.Errorf("put retention claim %s: %w", claim.formatKey(claimPrefix), err)
	}
	sweeper.published = claim
	// Wrong clocks of this cluster must not end the claims of another copy of it.
	bucketTime, err := bucket.ReadWriteTime(claim.formatKey(claimPrefix))
	if err != nil {
		return fmt.Errorf("read the time of retention claim %s: %w", claim.formatKey(claimPrefix), err)
	}
	now = min(now, bucketTime)
	// An object's claim precedes its upload, so the claims are listed after the objects.
	keys, err := bucket.List(fmt.Sprintf("%s/%s.", directory, sweeper.collection))
	if err != nil {
		return fmt.Errorf("list %s: %w", sweeper.collection, err)
	}
	claims, err := sweeper.listClaims(claimPrefix)
	if err != nil {
		return err
	}
	for _, listed := range claims {
		if !listed.isObsolete(claims, now) {
			continue
		}
		if err := bucket.Delete(listed.formatKey(claimPrefix)); err != nil {
			return fmt.Errorf("delete retention claim %s: %w", listed.formatKey(claimPrefix), err)
		}
	}
	return sweeper.deleteExpired(keys, claims, now)
}

func (sweeper *BucketSweeper) listClaims(prefix string) ([]retentionClaim, error) {
	keys, err := sweeper.client.bucket.List(prefix)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	claims := make([]retentionClaim, len(keys))
	for index, key := range keys {
		if claims[index], err = parseClaim(key[len(prefix):]); err != nil {
			return nil, fmt.Errorf("parse retention claim %s: %w", key, err)
		}
	}
	return claims, nil
}

func (sweeper *BucketSweeper) deleteExpired(keys []string, claims []retentionClaim, now int64) error {
	client, cutoff := sweeper.client, now-sweeper.published.retentionSeconds
	snapshot, err := client.environment.NewReader().Read(sweeper.collection.SelectTimes(0, cutoff)...)
	if err != nil {
		return err
	}
	keysByName := map[string]string{}
	for _, key := range keys {
		name, maxTime, isObject := ParseUploadedFileName(path.Base(key))
		isRetained := maxTime >= cutoff || slices.ContainsFunc(claims, func(claim retentionClaim) bool { return claim.retainsObject(maxTime, now) })
		if isObject && !isRetained && snapshot.FindObject(name) == nil {
			keysByName[name] = key
		}
	}
	for _, name := range sweeper.garbage.selectDeletable(client.local, slices.Sorted(maps.Keys(keysByName)), snapshot.Revision) {
		if err := client.bucket.Delete(keysByName[name]); err != nil {
			return fmt.Errorf("delete object %s: %w", name, err)
		}
	}
	return nil
}

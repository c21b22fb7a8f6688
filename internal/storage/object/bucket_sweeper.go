package object

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// BucketSweeper deletes one collection's expired objects from the bucket. It runs on a worker, which receives the pins.
// Absence from the catalog does not make an object garbage, because a copy of the cluster may list it.
type BucketSweeper struct {
	client       *Client
	collection   state.Collection
	garbage      garbageTracker
	published    retentionClaim
	missingCount atomic.Int64
	// hasLoggedOriginal is true once a pass has warned of the uploads that the original of this cluster retains.
	hasLoggedOriginal bool
}

// NewBucketSweeper returns the sweeper of one partition's collection.
func NewBucketSweeper(client *Client, collection state.Collection) *BucketSweeper {
	return &BucketSweeper{client: client, collection: collection}
}

// HasClaimed reports whether a claim of this sweeper covers object, which must not be uploaded before.
func (sweeper *BucketSweeper) HasClaimed(object *state.Object) bool {
	return object.MaxTime <= sweeper.published.maxTime
}

// GetMissingCount returns the number of uploads that the bucket lacked in the latest pass. It is safe for concurrent use.
func (sweeper *BucketSweeper) GetMissingCount() int { return int(sweeper.missingCount.Load()) }

// RunPass claims retention for the objects up to maxTime, and deletes those that no claim retains at now.
// All are Unix times. now is a retention time, which the cluster's downtime puts behind clusterTime.
func (sweeper *BucketSweeper) RunPass(retention time.Duration, maxTime, now, clusterTime int64) error {
	directory, err := sweeper.client.openBucketDirectory()
	if err != nil {
		return err
	}
	claimPrefix := fmt.Sprintf("%s/retention/%s-", directory, sweeper.collection)
	claim := retentionClaim{retentionSeconds: state.ToSeconds(retention), maxTime: maxTime}
	if err := sweeper.putClaim(claimPrefix, claim); err != nil {
		return err
	}
	originalIDs, err := sweeper.publishRetainedRange(directory, retainedRange{first: now - claim.retentionSeconds, last: maxTime})
	if err != nil {
		return err
	}
	sweeper.published = claim
	// Wrong clocks of this cluster must not end the claims of another copy of it.
	bucketTime, err := sweeper.client.bucket.ReadWriteTime(claim.formatKey(claimPrefix))
	if err != nil {
		return fmt.Errorf("read the time of retention claim %s: %w", claim.formatKey(claimPrefix), err)
	}
	now, wallTime := min(now, bucketTime), min(clusterTime, bucketTime)
	// A copy with less downtime reaches the end of claim earlier. Downtime claims end at the same wall time for all.
	downtimePrefix := fmt.Sprintf("%s/retention/downtime-%s-", directory, sweeper.collection)
	if claim.retentionSeconds += wallTime - now; wallTime > now {
		if err := sweeper.putClaim(downtimePrefix, claim); err != nil {
			return err
		}
	}
	// An object's claim precedes its upload, so the claims are listed after the objects.
	listing, err := sweeper.client.listUploads(directory, sweeper.collection)
	if err != nil {
		return err
	}
	sweeper.missingCount.Store(int64(len(listing.missing)))
	keys, err := sweeper.selectUnclaimed(slices.Clone(listing.keys), claimPrefix, now)
	if err != nil {
		return err
	}
	if keys, err = sweeper.selectUnclaimed(keys, downtimePrefix, wallTime); err != nil {
		return err
	}
	for _, id := range originalIDs {
		if keys, err = sweeper.omitRetainedByOriginal(keys, directory, id); err != nil {
			return err
		}
	}
	return sweeper.deleteExpired(directory, listing, keys, now)
}

func (sweeper *BucketSweeper) putClaim(prefix string, claim retentionClaim) error {
	client, key := sweeper.client, claim.formatKey(prefix)
	if err := client.bucket.Put(key, []byte(client.environment.Self.Address)); err != nil {
		return fmt.Errorf("put retention claim %s: %w", key, err)
	}
	return nil
}

// selectUnclaimed overwrites keys with those that no claim under prefix retains at now. It deletes obsolete claims.
func (sweeper *BucketSweeper) selectUnclaimed(keys []string, prefix string, now int64) ([]string, error) {
	claims, err := sweeper.listClaims(prefix)
	if err != nil {
		return nil, err
	}
	for _, listed := range claims {
		if !listed.isObsolete(claims, now) {
			continue
		}
		if err := sweeper.client.bucket.Delete(listed.formatKey(prefix)); err != nil {
			return nil, fmt.Errorf("delete retention claim %s: %w", listed.formatKey(prefix), err)
		}
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		_, maxTime, _ := ParseUploadedFileName(path.Base(key))
		return slices.ContainsFunc(claims, func(claim retentionClaim) bool { return claim.retainsObject(maxTime, now) })
	}), nil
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

// deleteExpired deletes those of keys, which are the unclaimed ones of listing, that the catalog no longer lists.
func (sweeper *BucketSweeper) deleteExpired(directory string, listing uploadListing, keys []string, now int64) error {
	client, cutoff := sweeper.client, now-sweeper.published.retentionSeconds
	snapshot, err := client.environment.NewReader().Read(sweeper.collection.SelectTimes(0, cutoff)...)
	if err != nil {
		return err
	}
	keysByName := map[string]string{}
	for _, key := range keys {
		name, maxTime, isObject := ParseUploadedFileName(path.Base(key))
		if isObject && maxTime < cutoff && snapshot.FindObject(name) == nil {
			keysByName[name] = key
		}
	}
	names := sweeper.garbage.selectDeletable(client.local, slices.Sorted(maps.Keys(keysByName)), snapshot.Revision)
	if len(names) == 0 {
		return nil
	}
	ranges := listing.findExpiredRanges(keysByName)
	if err := client.putExpiredRanges(formatExpiredPrefix(directory, sweeper.collection), ranges); err != nil {
		return err
	}
	for _, name := range names {
		if err := client.bucket.Delete(keysByName[name]); err != nil {
			return fmt.Errorf("delete object %s: %w", name, err)
		}
	}
	return nil
}

// findExpiredRanges returns ranges that contain no object of listing but the expired ones.
func (listing uploadListing) findExpiredRanges(expiredKeysByName map[string]string) []expiredRange {
	var expiredTimes, retainedTimes []int64
	for _, key := range listing.keys {
		if name, maxTime, isObject := ParseUploadedFileName(path.Base(key)); expiredKeysByName[name] == key {
			expiredTimes = append(expiredTimes, maxTime)
		} else if isObject {
			retainedTimes = append(retainedTimes, maxTime)
		}
	}
	for _, missing := range listing.missing {
		retainedTimes = append(retainedTimes, missing.MaxTime)
	}
	slices.Sort(retainedTimes)
	return buildExpiredRanges(expiredTimes, retainedTimes)
}

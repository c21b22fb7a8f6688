package ingest

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/teams"
)

const (
	ownerCacheSlots = 1 << 14
	// ownerMask has room for the index of any team.
	ownerMask = 1<<14 - 1
)

// ownerCache remembers the teams of recent resources, because hashing one takes a tenth of the time of matching it.
// It is safe for concurrent use.
type ownerCache struct {
	set  *teams.Set
	seed maphash.Seed
	// The low bits of a hash select a slot, which holds its other 50 bits and, in ownerMask, the owner's index plus 2.
	slots [ownerCacheSlots]atomic.Uint64
}

// getOwnerCache returns the cache for set.
func (ingester *Ingester) getOwnerCache(set *teams.Set) *ownerCache {
	cache := ingester.owners.Load()
	if cache == nil || cache.set != set {
		cache = &ownerCache{set: set, seed: maphash.MakeSeed()}
		ingester.owners.Store(cache)
	}
	return cache
}

// findOwner is teams.Set.FindOwner.
func (cache *ownerCache) findOwner(resource []byte) int {
	hash := maphash.Bytes(cache.seed, resource)
	slot := &cache.slots[hash%ownerCacheSlots]
	if entry := slot.Load(); entry != 0 && entry&^ownerMask == hash&^ownerMask {
		return int(entry&ownerMask) - 2
	}
	owner := cache.set.FindOwner(resource)
	slot.Store(hash&^ownerMask | uint64(owner+2))
	return owner
}

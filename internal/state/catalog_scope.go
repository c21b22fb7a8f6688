package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
)

// A Scope is the part of the catalog that one task audits. Each partition has a transient scope and a retained one.
// SharedScope has every other collection.
type Scope int

// SharedScope has the collections without a partition.
const SharedScope Scope = 0

var (
	// transientCollections hold data in transit. Their number of objects is small, and they produce garbage quickly.
	transientCollections = []Collection{
		CollectionLog, CollectionFuture, CollectionDeferred, CollectionRuns, CollectionShards, CollectionCounters,
		CollectionTuples, CollectionJoined, CollectionJoinRuns, CollectionProvisional,
	}
	// retainedCollections grow with the retention.
	retainedCollections = []Collection{
		CollectionBlocks, CollectionResults, CollectionArchive, CollectionFolded, CollectionCounts,
	}
)

// CountScopes returns the number of scopes, which are numbered from 0.
func (settings Settings) CountScopes() int { return 1 + 2*settings.PartitionCount }

// FindScope returns the scope of the object name. It is negative if the name lacks its collection's partition.
func FindScope(name string) Scope {
	collection, _, _ := strings.Cut(name, ".")
	isRetained := slices.Contains(retainedCollections, Collection(collection))
	if !isRetained && !slices.Contains(transientCollections, Collection(collection)) {
		return SharedScope
	}
	switch partition := ParseObjectPartition(name); {
	case partition < 0:
		return -1
	case isRetained:
		return Scope(2*partition + 2)
	default:
		return Scope(2*partition + 1)
	}
}

// LimitTo returns SharedScope for a scope beyond scopeCount. Such files remain if the metadata has forgotten a split.
func (scope Scope) LimitTo(scopeCount int) Scope {
	if int(scope) >= scopeCount {
		return SharedScope
	}
	return scope
}

// GetPartition returns the partition whose worker audits the scope.
func (scope Scope) GetPartition() int { return max(int(scope)-1, 0) / 2 }

// IsRetained reports whether the scope grows with the retention.
func (scope Scope) IsRetained() bool { return scope != SharedScope && scope%2 == 0 }

func (scope Scope) String() string {
	switch {
	case scope == SharedScope:
		return "streams and outputs"
	case scope.IsRetained():
		return fmt.Sprint("retained objects of partition ", scope.GetPartition())
	default:
		return fmt.Sprint("transient objects of partition ", scope.GetPartition())
	}
}

// ListRanges returns the catalog keys of exactly the objects for which FindScope returns scope.
func (scope Scope) ListRanges() (ranges []meta.Range) {
	if scope == SharedScope {
		remaining := meta.SelectPrefix(ObjectPrefix)
		for _, collection := range slices.Sorted(slices.Values(slices.Concat(transientCollections, retainedCollections))) {
			ranges = append(ranges, meta.Range{Start: remaining.Start, End: collection.Range().Start})
			remaining.Start = collection.Range().End
		}
		return append(ranges, remaining)
	}
	collections := transientCollections
	if scope.IsRetained() {
		collections = retainedCollections
	}
	for _, collection := range collections {
		ranges = append(ranges, collection.SelectPartition(scope.GetPartition()).Range())
	}
	return ranges
}

// FindAuditor returns the ID of the worker that audits scope: that of its partition, or else the coordinator.
// It affects progress only.
func (snapshot *Snapshot) FindAuditor(scope Scope) string {
	if assignments, partition := snapshot.Coordinator.Assignments, scope.GetPartition(); partition < len(assignments) {
		id := assignments[partition]
		if node := snapshot.FindNode(id); node != nil && node.HasRole(RoleWorker) && snapshot.IsReachable(id) {
			return id
		}
	}
	return snapshot.Coordinator.Leader.ID
}

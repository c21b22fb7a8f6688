package discard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// conflictingStore fails the first commit that starts with a deletion.
type conflictingStore struct {
	simulation.MetaStore
	hasConflicted bool
}

func (store *conflictingStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if writes[0].Value == nil && !store.hasConflicted {
		store.hasConflicted = true
		return 0, meta.ErrConflict
	}
	return store.MetaStore.Commit(conditions, writes)
}

func TestDeleteUploadsRetriesConflictAndMarksNoWindow(t *testing.T) {
	const storageTime = 600
	store := &conflictingStore{}
	environment := &state.Environment{
		Meta: store, Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: 1, Window: time.Minute},
	}
	name := state.FormatObjectName(state.CollectionBlocks.SelectPartition(0), state.Guard{Record: "store-0"}, 0)
	block := &state.Object{Name: name, Key: state.ObjectPrefix + name, Contents: state.Contents{MaxTime: storageTime}}
	var err error
	if block.Revision, err = store.Commit(nil, []meta.Write{{Key: block.Key, Value: state.Encode(block)}}); err != nil {
		t.Fatal(err)
	}
	if err := DeleteUploads(environment, []*state.Object{block}); err != nil {
		t.Fatal(err)
	}
	actual, err := environment.NewReader().ReadAll(state.CollectionBlocks.Range())
	if err != nil || !store.hasConflicted || len(actual.Objects) != 0 || actual.HasLoss(0, storageTime+1) {
		t.Errorf("the snapshot is %+v with error %v, expected no object and no lost window after a conflict", actual, err)
	}
}

// sizeLimitedStore refuses a transaction above etcd's default --max-request-bytes.
type sizeLimitedStore struct{ *simulation.MetaStore }

func (store sizeLimitedStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	const maxRequestBytes = 1536 << 10
	byteCount := 0
	for _, write := range writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	if byteCount > maxRequestBytes {
		return 0, fmt.Errorf("the transaction has %d bytes, expected at most %d", byteCount, maxRequestBytes)
	}
	return store.MetaStore.Commit(conditions, writes)
}

// Each deletion of a packed entry rewrites its page.
func TestDeleteUploadsInManyLargePages(t *testing.T) {
	const firstTime, pageSeconds, blockSeconds, pageCount = 1_800_000_000, 10_000, 10, 64
	collection, random := state.CollectionBlocks.SelectPartition(0), rand.New(rand.NewPCG(1, 1))
	var entries []meta.Entry
	var lost []*state.Object
	for maxTime := int64(firstTime); maxTime < firstTime+pageCount*pageSeconds; maxTime += blockSeconds {
		block := &state.Object{
			Name: state.FormatObjectName(collection, state.Guard{Record: "compact-0", Revision: meta.Revision(maxTime)}, random.Uint64()),
			Size: random.Int64N(128 << 20), BucketDirectory: "0123456789abcdef", CreatedAt: maxTime + random.Int64N(300),
			Contents: state.Contents{FirstWindow: maxTime, LastWindow: maxTime, MinTime: maxTime, MaxTime: maxTime, HasOnlyKeptTraces: true},
		}
		block.Key, block.Revision = collection.FormatObjectKey(block.Name, &block.Contents), meta.Revision(maxTime)
		entries = append(entries, meta.Entry{Key: block.Key, Value: state.Encode(block), Revision: block.Revision})
		if maxTime%pageSeconds == 0 {
			lost = append(lost, block)
		}
	}
	slices.SortFunc(lost, func(left, right *state.Object) int { return strings.Compare(left.Name, right.Name) })
	stored := &simulation.MetaStore{}
	_, commitErr := stored.Commit(nil, state.CatalogLayout.BuildPages(entries))
	environment := &state.Environment{
		Meta: state.OpenCatalog(sizeLimitedStore{stored}), Scheduler: platform.NewSystemScheduler(),
		Settings: state.Settings{PartitionCount: 1, Window: time.Minute},
	}
	deleteErr := DeleteUploads(environment, lost)
	actual, _, err := environment.Meta.Read(collection.Range())
	if err = errors.Join(commitErr, deleteErr, err); err != nil || len(actual) != len(entries)-pageCount {
		t.Errorf("%d entries remain with error %v, expected %d", len(actual), err, len(entries)-pageCount)
	}
}

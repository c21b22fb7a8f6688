package member_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestReadChangesOmitsOnlyKnownValues(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	store := startTestCluster(t).store
	commitWrites := func(value []byte, isSelected func(index int) bool) (revision meta.Revision) {
		var writes []meta.Write
		for index := range keyCount {
			if isSelected(index) {
				writes = append(writes, meta.Write{Key: fmt.Sprint("cached/", index), Value: value})
			}
		}
		for batch := range slices.Chunk(writes, meta.MaxTransactionWrites) {
			waitUntil(t, func() (err error) {
				revision, err = store.Commit(nil, batch)
				return err
			})
		}
		return revision
	}
	cached, other := meta.SelectPrefix("cached/"), meta.SelectPrefix("key/")
	// A period of 2 exceeds the limit on ranges, and 5 needs two calls.
	for period, omitsValues := range map[int]bool{1: true, 2: false, 5: true, keyCount: true} {
		knownRevision := commitWrites([]byte("old"), func(int) bool { return true })
		commitWrites([]byte("new"), func(index int) bool { return index%period == 0 })
		commitWrites(nil, func(index int) bool { return index%100 == 7 })
		var actual, expected []meta.Entry
		waitUntil(t, func() (err error) {
			if expected, _, err = store.Read(cached, other); err == nil {
				actual, _, err = store.ReadChanges(knownRevision, cached, other)
			}
			return err
		})
		for index, entry := range expected {
			if omitsValues && string(entry.Value) == "old" {
				expected[index].Value = nil
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("period=%d: the %d entries differ from the expected %d", period, len(actual), len(expected))
		}
	}
}

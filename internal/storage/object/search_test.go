package object

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// searchCluster has a client without a disk, whose searches reach the holders "a" and "b".
type searchCluster struct {
	fixedNetwork
	client    *Client
	holders   map[string]*Holder
	callCount atomic.Int64
}

func (cluster *searchCluster) CallCancelable(
	_ *transport.Cancellation, target string, _ transport.Method, _ time.Duration, request ...[]byte,
) ([]byte, error) {
	cluster.callCount.Add(1)
	_, address := transport.ParseTarget(target)
	return cluster.holders[address].handleSearch(slices.Concat(request...))
}

func newSearchCluster(tb testing.TB) *searchCluster {
	cluster, view := &searchCluster{holders: map[string]*Holder{}}, &state.View{}
	for _, id := range []string{"a", "b"} {
		holder, disk := openFaultyHolder(tb, cluster)
		disk.freeBytes.Store(1 << 40)
		cluster.holders[id] = holder
		worker := &state.Worker{Node: state.Node{Process: state.Process{ID: id, Address: id}}}
		worker.IsSlow = true // It gets no backup call, so the number of calls does not depend on their duration.
		view.Workers = append(view.Workers, worker)
	}
	environment := cluster.holders["a"].environment
	environment.View.Update(view)
	cluster.client = NewClient(environment, nil)
	return cluster
}

func (cluster *searchCluster) addTable(tb testing.TB, name string, encoded []byte, holderIDs ...string) *state.Object {
	for _, id := range holderIDs {
		if err := cluster.holders[id].writeCopy(name, encoded, PriorityNewData); err != nil {
			tb.Fatal(err)
		}
	}
	return &state.Object{Name: name, Size: int64(len(encoded)), Holders: holderIDs}
}

// clearFilter overwrites the end of a copy's filter with zeros, which would hide keys.
func (cluster *searchCluster) clearFilter(t *testing.T, id string, table *state.Object) {
	file, err := cluster.holders[id].disk.Open(formatFileName(table.Name))
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt(make([]byte, 1000), table.Size-12_000)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}

func encodeKey(prefix uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, prefix), 0)
}

func TestSearchFindsRowsOnAnyIntactCopy(t *testing.T) {
	const tableCount, keyCount = 2 * maxCallRanges, 20_000
	cluster := newSearchCluster(t)
	var tables []*state.Object
	var keys [][]byte
	var expected []Row
	for index := range keyCount {
		keys = append(keys, encodeKey(uint64(index)))
	}
	for tableIndex := range tableCount { // Table i has the multiples of i+1.
		writer := sortedtable.NewWriter(sortedtable.Options{PageBytes: 100, BloomFilter: true})
		for index := 0; index < keyCount; index += tableIndex + 1 {
			writer.Add(keys[index], []byte{byte(tableIndex)})
			expected = append(expected, Row{KeyIndex: index, Value: []byte{byte(tableIndex)}})
		}
		tables = append(tables, cluster.addTable(t, fmt.Sprint("table", tableIndex), writer.Finish(), "a", "b"))
	}
	slices.SortStableFunc(expected, func(left, right Row) int { return left.KeyIndex - right.KeyIndex })
	checkRows := func(description string) {
		actual, err := cluster.client.FindRows(tables, keys)
		isEqual := func(left, right Row) bool {
			return left.KeyIndex == right.KeyIndex && bytes.Equal(left.Value, right.Value)
		}
		if err != nil || !slices.EqualFunc(actual, expected, isEqual) {
			t.Fatalf("%s: found %d rows (%v), expected %d with other contents", description, len(actual), err, len(expected))
		}
	}
	if checkRows("intact copies"); cluster.callCount.Load() != 2 {
		t.Errorf("the search made %d calls, expected one per holder", cluster.callCount.Load())
	}
	cluster.clearFilter(t, "a", tables[0])
	cluster.clearFilter(t, "b", tables[1])
	checkRows("one damaged copy on each holder")
	cluster.clearFilter(t, "b", tables[0])
	if _, err := cluster.client.FindRows(tables, keys); err == nil {
		t.Error("the search succeeded, although both copies of a filter are damaged")
	}
	for id, holder := range cluster.holders {
		if holder.failedReadCount.Load() == 0 {
			t.Errorf("holder %s has not noticed its damaged copy", id)
		}
	}
}

func TestInvalidSearchIsRefused(t *testing.T) {
	holder := newSearchCluster(t).holders["a"]
	for name, request := range map[string][]byte{
		"empty": {}, "truncated key": {1, 5, 'a'}, "excessive count": {0xff, 0xff, 0xff, 0xff, 0x7f}, "descending keys": {2, 1, 'b', 1, 'a'},
		"negative size": {1, 1, 'a', 1, 'x', 1}, "absent object": {1, 1, 'a', 1, 'x', 100},
	} {
		if _, err := holder.handleSearch(request); err == nil {
			t.Errorf("%s: the request was accepted", name)
		}
	}
}

// encodeSparseShard returns a table with the filter and index of keyCount keys in one of shardCount ranges, but one row per page.
func encodeSparseShard(keyCount, shardIndex, shardCount uint64) []byte {
	const keysPerPage = 256
	writer, pageCount := sortedtable.NewWriter(sortedtable.Options{PageBytes: 1}), keyCount/keysPerPage
	for pageIndex := range pageCount {
		key := encodeKey(math.MaxUint64 / (shardCount * pageCount) * (shardIndex*pageCount + pageIndex))
		writer.Add(key, nil)
		for range keysPerPage {
			binary.BigEndian.PutUint64(key[8:], rand.Uint64())
			writer.AddFilterKey(key)
		}
	}
	return writer.Finish()
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSearchOf14Days searches the archive of a partition with 85,000 spans/s of the default workload, at 12:30.
// It writes 1.3 GB of files.
func BenchmarkSearchOf14Days(b *testing.B) {
	const keptTracesPerMinute = 28_000
	cluster := newSearchCluster(b)
	var tables []*state.Object
	for _, group := range []struct{ commitCount, minutes, shardCount uint64 }{{14, 24 * 60, 10}, {12, 60, 1}, {4, 5, 1}, {12, 1, 1}} {
		for shardIndex := range group.shardCount {
			encoded := encodeSparseShard(group.minutes*keptTracesPerMinute/group.shardCount, shardIndex, group.shardCount)
			for range group.commitCount {
				tables = append(tables, cluster.addTable(b, fmt.Sprint("table", len(tables)), encoded, "a"))
			}
		}
	}
	for _, keyCount := range []int{1, 3500, 10_500, 35_000, 255_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			startCPUTime, keys := measureCPUTime(b), make([][]byte, keyCount)
			for b.Loop() {
				step := math.MaxUint64 / uint64(keyCount)
				for index := range keys {
					keys[index] = encodeKey(uint64(index)*step + rand.Uint64N(step))
				}
				if _, err := cluster.client.FindRows(tables, keys); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((measureCPUTime(b)-startCPUTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}

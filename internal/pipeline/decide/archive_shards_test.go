package decide

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func buildTraceID(prefix uint64) (id otlp.TraceID) {
	binary.BigEndian.PutUint64(id[:], prefix)
	return id
}

// encodeTraceSequence returns an archive object of traceCount traces with equidistant IDs.
func encodeTraceSequence(firstPrefix, step, traceCount uint64, spanCount uint32) []byte {
	writer := NewArchiveWriter()
	trace := traceState{spanCount: spanCount, firstSeen: 1_800_000_000, lastCut: 1_000_000}
	value := trace.appendEncoded([]byte{archiveVersion})
	for index := range traceCount {
		trace.id = buildTraceID(firstPrefix + index*step)
		writer.Add(trace.id[:], value)
	}
	return writer.Finish()
}

func TestShardsHoldEveryStateOfEachTrace(t *testing.T) {
	const traceCount = 1000
	openTable := func(encoded []byte) *sortedtable.Reader {
		table, err := sortedtable.OpenBytes(encoded)
		otlptest.CheckNoError(t, err)
		return table
	}
	var objects []*state.Object
	var tables []*sortedtable.Reader
	for commit, spanCounts := range [][2]uint32{{5, 7}, {7, 5}} {
		var inputs []sortedtable.Iterator
		for _, spanCount := range spanCounts {
			inputs = append(inputs, openTable(encodeTraceSequence(uint64(commit), 3, traceCount, spanCount)).Scan(nil, nil))
		}
		otlptest.CheckNoError(t, WriteArchiveShards(sortedtable.Merge(inputs), 1000, func(encoded []byte) error {
			name := state.FormatObjectName(state.CollectionArchive.SelectPartition(0), state.Guard{Record: "compact-0", Revision: meta.Revision(commit)}, 0)
			objects, tables = slices.Insert(objects, 0, &state.Object{Name: name}), slices.Insert(tables, 0, openTable(encoded))
			return nil
		}))
	}
	archive := groupShards(objects, tables)
	if len(archive) != 2 || len(tables) < 20 {
		t.Fatalf("the archive has %d shards in %d sets, expected at least 20 in 2", len(tables), len(archive))
	}
	for prefix := range uint64(3 * traceCount) {
		trace := traceState{id: buildTraceID(prefix), isUnchecked: true}
		otlptest.CheckNoError(t, trace.addArchivedState(archive, 0))
		if expected := []uint32{7, 7, 0}[prefix%3]; trace.spanCount != expected {
			t.Fatalf("trace %s has %d archived spans, expected %d", trace.id, trace.spanCount, expected)
		}
	}
}

// countingFile opens its file for each read, as an object's holder does.
type countingFile struct {
	path      string
	readCount *int
}

func (source countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*source.readCount++
	file, err := os.Open(source.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	otlptest.CheckNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNewTraceAt14Days searches the archive of a partition with 62,500 spans/s of the default workload, at 12:30.
// Each case needs 1 GiB of memory. Equal objects share a file in the page cache, but each has its own copy of the filter.
func BenchmarkNewTraceAt14Days(b *testing.B) {
	const spansPerTrace, keptTracesPerMinute = 23.7, 20_570
	type objectGroup struct{ commitCount, minutes, shardCount uint64 }
	recent := []objectGroup{{12, 60, 1}, {4, 5, 1}, {12, 1, 1}}
	for _, layout := range []struct {
		name     string
		pastDays objectGroup
	}{{"hourly_objects", objectGroup{14 * 24, 60, 1}}, {"daily_shards", objectGroup{14, 24 * 60, 7}}} {
		b.Run(layout.name, func(b *testing.B) {
			var archive []shardSet
			readCount := 0
			for _, group := range append(slices.Clip(recent), layout.pastDays) {
				sets, traceCount := make([]shardSet, group.commitCount), group.minutes*keptTracesPerMinute
				for shard := range group.shardCount {
					encoded := encodeTraceSequence(math.MaxUint64/group.shardCount*shard, math.MaxUint64/traceCount, traceCount/group.shardCount, 25)
					source := countingFile{path: filepath.Join(b.TempDir(), "object"), readCount: &readCount}
					otlptest.CheckNoError(b, os.WriteFile(source.path, encoded, 0o600))
					for index := range sets {
						table, err := sortedtable.Open(source, int64(len(encoded)))
						otlptest.CheckNoError(b, err)
						sets[index] = append(sets[index], table)
					}
				}
				archive = append(archive, sets...)
			}
			readCount = 0
			var trace traceState
			debug.FreeOSMemory()
			startCPUTime := measureCPUTime(b)
			for b.Loop() {
				trace = traceState{id: buildTraceID(rand.Uint64())}
				if err := trace.addArchivedState(archive, 0); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(archive)), "filters/op")
			b.ReportMetric(float64(readCount)/float64(b.N), "reads/op")
			b.ReportMetric(float64(measureCPUTime(b)-startCPUTime)/float64(b.N)/spansPerTrace, "cpu-ns/span")
		})
	}
}

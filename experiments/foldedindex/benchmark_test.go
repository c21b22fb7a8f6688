// Package foldedindex compares representations of the IDs of folded traces on disk.
package foldedindex

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

const (
	// One of 32 partitions forgets tracesPerMinute traces in each batch at 2M spans/s.
	tracesPerMinute = 131_250
	tracesPerHour   = 60 * tracesPerMinute
	lookupCount     = 100_000
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func drawIDs(seed uint64, count int) []otlp.TraceID {
	random, ids := rand.New(rand.NewPCG(seed, 0)), make([]otlp.TraceID, count)
	for index := range ids {
		binary.LittleEndian.PutUint64(ids[index][:], random.Uint64())
		binary.LittleEndian.PutUint64(ids[index][8:], random.Uint64())
	}
	return ids
}

func computeFingerprints(ids ...otlp.TraceID) []uint64 {
	values := make([]uint64, len(ids))
	for index := range ids {
		values[index] = decide.ComputeFingerprint(digest.HashTrace(&ids[index]))
	}
	return values
}

// measureCPUNanos returns the CPU time of run per operation, which other processes affect less than its elapsed time.
func measureCPUNanos(operationCount int, run func()) float64 {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		requireValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := readCPUTime()
	run()
	return float64(readCPUTime()-start) / float64(operationCount)
}

// countingFile opens its file for each read, as an object's holder does.
type countingFile struct {
	path            string
	size, readCount int64
}

func writeFile(b *testing.B, data []byte) *countingFile {
	file := &countingFile{path: filepath.Join(b.TempDir(), "object"), size: int64(len(data))}
	return requireValue(file, os.WriteFile(file.path, data, 0o600))
}

func (source *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	source.readCount++
	file := requireValue(os.Open(source.path))
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (source *countingFile) readBytes(offset, size int64) ([]byte, error) {
	buffer := make([]byte, size)
	_, err := source.ReadAt(buffer, offset)
	return buffer, err
}

type representation struct {
	name      string
	encodeIDs func([]otlp.TraceID) []byte
	openFile  func(*countingFile) (containsID func(otlp.TraceID) bool, memoryBytes int)
}

var eliasFano = representation{
	name:      "elias_fano",
	encodeIDs: func(ids []otlp.TraceID) []byte { return fingerprint.Encode(computeFingerprints(ids...)) },
	openFile: func(file *countingFile) (func(otlp.TraceID) bool, int) {
		return func(id otlp.TraceID) bool {
			searcher := fingerprint.Searcher{Set: fingerprint.Set{Size: file.size, ReadBytes: file.readBytes}}
			return requireValue(searcher.ContainsValue(computeFingerprints(id)[0]))
		}, 0
	},
}

func newSortedTable(name string, hasFilter bool, encodeKey func(otlp.TraceID) []byte) representation {
	encodeIDs := func(ids []otlp.TraceID) []byte {
		keys := make([][]byte, len(ids))
		for index, id := range ids {
			keys[index] = encodeKey(id)
		}
		slices.SortFunc(keys, bytes.Compare)
		writer := sortedtable.NewWriter(sortedtable.Options{PageBytes: fingerprint.PageBytes, BloomFilter: hasFilter})
		for _, key := range keys {
			writer.Add(key, nil)
		}
		return writer.Finish()
	}
	return representation{name, encodeIDs, func(file *countingFile) (func(otlp.TraceID) bool, int) {
		table := requireValue(sortedtable.Open(file, file.size))
		return func(id otlp.TraceID) bool {
			key := encodeKey(id)
			return table.MayContain(key) && table.Scan(key, append(key, 0)).Next()
		}, table.MemoryBytes()
	}}
}

const bloomBytesPerID, bloomProbeCount = 4, 22

// locateBloomBits returns the offset of the one page that holds the bits of id, and their positions in it.
func locateBloomBits(id otlp.TraceID, size int64) (offset int64, positions [bloomProbeCount]uint16) {
	hash := digest.HashTrace(&id)
	page, _ := bits.Mul64(hash.Hi, uint64(size/fingerprint.PageBytes))
	random := rand.NewPCG(hash.Hi, hash.Lo)
	for index := range positions {
		positions[index] = uint16(random.Uint64())
	}
	return int64(page) * fingerprint.PageBytes, positions
}

var bloomFilter = representation{
	name: "bloom_filter",
	encodeIDs: func(ids []otlp.TraceID) []byte {
		filter := make([]byte, (len(ids)*bloomBytesPerID/fingerprint.PageBytes+1)*fingerprint.PageBytes)
		for _, id := range ids {
			offset, positions := locateBloomBits(id, int64(len(filter)))
			for _, position := range positions {
				filter[offset+int64(position/8)] |= 1 << (position % 8)
			}
		}
		return filter
	},
	openFile: func(file *countingFile) (func(otlp.TraceID) bool, int) {
		return func(id otlp.TraceID) bool {
			offset, positions := locateBloomBits(id, file.size)
			page := requireValue(file.readBytes(offset, fingerprint.PageBytes))
			isClear := func(position uint16) bool { return page[position/8]&(1<<(position%8)) == 0 }
			return !slices.ContainsFunc(positions[:], isClear)
		}, 0
	},
}

func countMatches(ids []otlp.TraceID, containsID func(otlp.TraceID) bool) (count int) {
	for _, id := range ids {
		if containsID(id) {
			count++
		}
	}
	return count
}

// BenchmarkRepresentations encodes batches of one minute, and searches an object of one hour in the page cache.
// Like the other benchmarks here, it does a fixed amount of work, so it needs -benchtime=1x.
func BenchmarkRepresentations(b *testing.B) {
	ids, absentIDs := drawIDs(1, tracesPerHour), drawIDs(2, lookupCount)
	for _, tested := range []representation{
		eliasFano, bloomFilter, newSortedTable("table_of_ids", true, func(id otlp.TraceID) []byte { return id[:] }),
		newSortedTable("table_of_fingerprints", false, func(id otlp.TraceID) []byte {
			return binary.BigEndian.AppendUint64(nil, computeFingerprints(id)[0])[2:]
		}),
	} {
		b.Run(tested.name, func(b *testing.B) {
			b.ReportMetric(measureCPUNanos(10*tracesPerMinute, func() {
				for batch := range slices.Chunk(ids[:10*tracesPerMinute], tracesPerMinute) {
					tested.encodeIDs(batch)
				}
			}), "encode-ns/id")
			file := writeFile(b, tested.encodeIDs(ids))
			containsID, memoryBytes := tested.openFile(file)
			var falsePositiveCount int
			b.ReportMetric(measureCPUNanos(lookupCount, func() {
				falsePositiveCount = countMatches(absentIDs, containsID)
			}), "lookup-ns")
			b.ReportMetric(float64(falsePositiveCount), "false-positives")
			b.ReportMetric(float64(file.readCount)/lookupCount, "reads/lookup")
			b.ReportMetric(float64(file.size)/tracesPerHour, "disk-bytes/id")
			b.ReportMetric(float64(memoryBytes)/tracesPerHour, "memory-bytes/id")
			if actual := countMatches(ids[:lookupCount], containsID); actual != lookupCount {
				b.Errorf("%d of %d stored IDs are found", actual, lookupCount)
			}
		})
	}
}

// drawPrefix returns the lowest count of totalCount uniform fingerprints, and their range.
func drawPrefix(seed uint64, count int, totalCount uint64) ([]uint64, fingerprint.Range) {
	random, values := rand.New(rand.NewPCG(seed, 0)), make([]uint64, count)
	var value float64
	for index := range values {
		value += random.ExpFloat64() * fingerprint.MaxValue / float64(totalCount)
		values[index] = uint64(value)
	}
	return values, fingerprint.Range{End: uint64(value) + 1}
}

// BenchmarkFullShard measures one 64 MiB shard of a run of 42 hours.
func BenchmarkFullShard(b *testing.B) {
	const valueCount, batchCount = 24_800_000, 190 // A block has 2,500 kept traces, and the run has 13.3 shards.
	values, valueRange := drawPrefix(1, valueCount, 42*tracesPerHour)
	var inputs [2][]uint64
	for index, value := range values {
		side := min(rand.IntN(5), 1, index)
		inputs[side] = append(inputs[side], value)
	}
	sets := []fingerprint.Set{
		fingerprint.OpenBytes(fingerprint.Encode(inputs[0])), fingerprint.OpenBytes(fingerprint.Encode(inputs[1])),
	}
	var shard []byte
	b.ReportMetric(measureCPUNanos(valueCount, func() {
		requireValue(0, fingerprint.Merge(sets, 1<<30, func(encoded []byte, _ fingerprint.Range) error {
			shard = encoded
			return nil
		}))
	}), "merge-ns/id")
	file := writeFile(b, shard)
	b.ReportMetric(float64(file.size)/valueCount, "disk-bytes/id")
	for name, count := range map[string]int{"single": 1, "batch": batchCount} {
		file.readCount = 0
		b.ReportMetric(measureCPUNanos(lookupCount, func() {
			for batch := range slices.Chunk(make([]uint64, lookupCount), count) {
				for index := range batch {
					batch[index] = rand.Uint64N(valueRange.End)
				}
				slices.Sort(batch)
				set := fingerprint.Set{Range: valueRange, Size: file.size, ReadBytes: file.readBytes}
				searcher := fingerprint.Searcher{Set: set}
				for _, value := range batch {
					requireValue(searcher.ContainsValue(value))
				}
			}
		}), name+"-lookup-ns")
		b.ReportMetric(float64(file.readCount)/lookupCount, name+"-reads/lookup")
	}
}

// BenchmarkFalsePositives probes a range of fingerprints that is as dense as a partition's index of 14 days.
func BenchmarkFalsePositives(b *testing.B) {
	const probeCount = 10_000_000
	values, valueRange := drawPrefix(1, 100_000, 14*24*tracesPerHour)
	searcher := fingerprint.Searcher{Set: fingerprint.OpenBytes(fingerprint.Encode(values))}
	searcher.Set.Range = valueRange
	matchCount := 0
	for range probeCount {
		if requireValue(searcher.ContainsValue(rand.Uint64N(valueRange.End))) {
			matchCount++
		}
	}
	b.ReportMetric(float64(matchCount)*1e6/probeCount, "per-million")
}

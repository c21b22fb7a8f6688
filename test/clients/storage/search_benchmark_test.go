package storage_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

var (
	blockFiles          = flag.String("blocks", "", "pattern of the files of merged trace blocks, for BenchmarkSearchOfBucket")
	benchmarkPartitions = flag.Int("partitions", 3, "partitions in BenchmarkSearchOfBucket, whose cluster has 3 workers")
)

// One of 24 partitions at 2M spans/s writes a block every blockSeconds, and every indexInterval-th has a block index.
const (
	blockSeconds, indexInterval = 120, 17
	entryBytes                  = 32 // Of one block in a block index.
	bucketLatency               = 30 * time.Millisecond
)

// syntheticBucket serves every block of the catalog from two templates.
type syntheticBucket struct {
	plain, indexed []byte
	idsOffset      int // Of the first block ID in the page index of indexed.
}

func formatSyntheticName(partition int, number uint64) string {
	guard := state.Guard{Record: state.KindCompact.FormatName(partition)}
	return state.FormatObjectName(state.CollectionBlocks.SelectPartition(partition), guard, number)
}

func newSyntheticBucket(b *testing.B) *syntheticBucket {
	const placeholderID = 0x0123456789abcdef
	paths, err := filepath.Glob(*blockFiles)
	if err != nil || len(paths) == 0 {
		b.Skipf("-blocks=%q names no file", *blockFiles)
	}
	bucket, others := new(syntheticBucket), []traceblock.NamedBlock(nil)
	for index := range indexInterval - 1 {
		file, err := os.ReadFile(paths[index%len(paths)])
		otlptest.CheckNoError(b, err)
		name, _ := object.ParseFileName(filepath.Base(paths[index%len(paths)]))
		bucket.plain, err = object.DecodeFile(name, file)
		otlptest.CheckNoError(b, err)
		table, err := sortedtable.OpenBytes(bucket.plain)
		otlptest.CheckNoError(b, err)
		others = append(others, traceblock.NamedBlock{ID: placeholderID, Table: table})
	}
	start, totalBytes := time.Now(), 0
	bucket.indexed, err = traceblock.AddBlockIndex(bucket.plain, others)
	otlptest.CheckNoError(b, err)
	for _, other := range others {
		totalBytes += int(other.Table.SumPageBytes())
	}
	b.Logf("the block index of %d bytes has %d bytes, and took %s", totalBytes, len(bucket.indexed)-len(bucket.plain), time.Since(start))
	bucket.idsOffset = bytes.LastIndex(bucket.indexed, binary.BigEndian.AppendUint64(nil, placeholderID)) - (len(others)-1)*entryBytes
	return bucket
}

// ServeHTTP answers a range request with chunks that their checksums follow.
func (bucket *syntheticBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	const chunkBytes, frameBytes = 8192, 8196
	time.Sleep(bucketLatency)
	name, _, _ := object.ParseUploadedFileName(path.Base(request.URL.Path))
	var partition, first, last int
	_, _ = fmt.Sscanf(name, "blocks.%d.", &partition)
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	number, _ := strconv.ParseUint(name[len(name)-16:], 16, 64)
	data, frames := bucket.plain, []byte(nil)
	if number%indexInterval == 0 {
		data = bucket.indexed
	}
	for index := first / frameBytes; index <= last/frameBytes; index++ {
		chunk := slices.Clone(data[index*chunkBytes : min((index+1)*chunkBytes, len(data))])
		for entry := 0; entry < indexInterval-1 && number%indexInterval == 0 && (index-bucket.idsOffset/chunkBytes)&^1 == 0; entry++ {
			id := traceblock.ComputeBlockID(formatSyntheticName(partition, number+1+uint64(entry)))
			for position, value := range binary.BigEndian.AppendUint64(nil, uint64(id)) {
				if offset := bucket.idsOffset + entry*entryBytes + position - index*chunkBytes; offset >= 0 && offset < len(chunk) {
					chunk[offset] = value
				}
			}
		}
		checksum := crc32.Update(crc32.Checksum([]byte(name), codec.CRCTable)+uint32(index), codec.CRCTable, chunk)
		frames = binary.LittleEndian.AppendUint32(append(frames, chunk...), checksum)
	}
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	writer.Header().Set("Content-Length", strconv.Itoa(len(frames)))
	writer.WriteHeader(http.StatusPartialContent)
	_, _ = writer.Write(frames)
}

func (bucket *syntheticBucket) addBlocks(b *testing.B, store meta.Store, end int64) int {
	var writes []meta.Write
	for partition := range *benchmarkPartitions {
		for number := range uint64((14*24 - 1) * 3600 / blockSeconds) { // Nothing expires during a run.
			maxTime := end - int64(number)*blockSeconds
			entry := state.Object{Size: int64(len(bucket.plain)), BucketDirectory: "0123456789abcdef", CreatedAt: maxTime, Contents: state.Contents{
				MinTime: maxTime - blockSeconds, MaxTime: maxTime, FirstWindow: maxTime - 2*blockSeconds, LastWindow: maxTime,
				PrecedingCut: 1, HasOnlyKeptTraces: true, SpanCount: 2_500_000, ForwardSequence: 1_000_000,
			}}
			if number%indexInterval == 0 {
				entry.Size, entry.IndexedSince = int64(len(bucket.indexed)), maxTime-(indexInterval-1)*blockSeconds
			}
			key := state.CollectionBlocks.SelectPartition(partition).FormatObjectKey(formatSyntheticName(partition, number), &entry.Contents)
			writes = append(writes, meta.Write{Key: key, Value: state.Encode(entry)})
		}
	}
	commitWrites(b, store, writes)
	return len(writes)
}

// BenchmarkSearchOfBucket searches uploaded blocks for an absent value, which no block can end early.
func BenchmarkSearchOfBucket(b *testing.B) {
	bucket := newSyntheticBucket(b)
	proxy := startBucketProxy(b, bucket)
	environment := startCluster(b, fmt.Sprint("--partitions=", *benchmarkPartitions),
		"--s3-url="+proxy.config.URL, "--s3-credentials-file="+proxy.config.CredentialsFile)
	end, searchCount := time.Now().Unix()-600, 0
	blockCount := bucket.addBlocks(b, environment.openMetadata(b), end)
	for _, hours := range []int64{24, 14 * 24} {
		measureOperation(b, fmt.Sprint("hours=", hours), blockCount, func() error {
			searchCount++
			start, filter := time.Now(), url.QueryEscape(fmt.Sprintf(`{span.customer.id = "absent-%d"}`, searchCount))
			proxy.readCount.Store(0)
			err := environment.checkResponse(fmt.Sprintf("/tempo/api/search?q=%s&start=%d&end=%d", filter, end-hours*3600, end), `"traces":[]`)
			b.Logf("hours=%d: %s and %d reads", hours, time.Since(start), proxy.readCount.Load())
			return err
		})
	}
}

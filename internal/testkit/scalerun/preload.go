package scalerun

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// The default workload stores a quarter of its spans in 97 bytes each.
	storedSpanShare, bytesPerStoredSpan = 0.25, 97
	mergedBlockBytes                    = 128 << 20
	maxPreloadAttemptCount              = 5
	// maxBatchWriteCount pages fit in one transaction.
	maxBatchWriteCount = 32
	// A running node learns of the results up to followedResultsAge from its watch, which reports no new page.
	followedResultsAge = 28 * time.Hour
	// preloadMargin separates the entries from the cluster's own data, and from their expiry during a run.
	preloadMargin = 2 * time.Hour
)

// CatalogSize describes the history for which a catalog has entries.
type CatalogSize struct {
	SpanRate        int           `default:"2000000" help:"The spans per second of that history."`
	TraceRetention  time.Duration `default:"336h" help:"The time that the trace blocks cover. It should be the workers' --trace-retention."`
	ResultRetention time.Duration `default:"9600h" help:"The time that the results cover. It should be the workers' --result-retention."`
}

// PreloadOptions is the command line that adds a catalog to a running test cluster.
type PreloadOptions struct {
	MetadataOptions
	CatalogSize
}

// Preload counts the added catalog entries, and the keys and bytes that store them.
type Preload struct{ BlockCount, ResultsCount, KeyCount, ByteCount int }

func (preload Preload) String() string {
	return fmt.Sprintf("added %d entries of trace blocks and %d of results, in %d keys with %d bytes",
		preload.BlockCount, preload.ResultsCount, preload.KeyCount, preload.ByteCount)
}

// PreloadCluster is PreloadCatalog for the cluster of options.
func PreloadCluster(options *PreloadOptions) (Preload, error) {
	store, settings, err := options.openMetadata()
	if err != nil {
		return Preload{}, err
	}
	defer store.Close()
	// With a bucket, the cluster would report the entries as lost uploads.
	if bucketCount, err := store.CountKeys(meta.SelectKey(state.BucketKey)); err != nil || bucketCount > 0 {
		return Preload{}, errors.Join(err, errors.New("expected a test cluster without object storage"))
	}
	return PreloadCatalog(store, settings.PartitionCount, options.CatalogSize, time.Now())
}

func (size CatalogSize) computeBlockSeconds(partitionCount int) int64 {
	blockSeconds := int64(mergedBlockBytes * float64(partitionCount) / (storedSpanShare * bytesPerStoredSpan * float64(size.SpanRate)))
	if blockSeconds > 300 && blockSeconds <= 4*300 {
		return 300 // The merge of 5 minutes is already too large to be merged again.
	}
	return min(max(blockSeconds, 1), 24*3600)
}

// PreloadCatalog lists the trace blocks and results of a history that has ended before now. They are uploads of size 0,
// so no query reads a bucket, and no worker holds a copy. A repetition within the same hour writes the same keys.
func PreloadCatalog(store meta.Store, partitionCount int, size CatalogSize, now time.Time) (preload Preload, err error) {
	if size.SpanRate <= 0 {
		return preload, fmt.Errorf("the span rate is %d, expected a positive one", size.SpanRate)
	}
	now, blockSeconds := now.Truncate(time.Hour), size.computeBlockSeconds(partitionCount)
	for partition := range partitionCount {
		blocks := buildEntries(state.CollectionBlocks, partition, now, size.TraceRetention, blockSeconds)
		results := buildEntries(state.CollectionResults, partition, now, size.ResultRetention, 3600)
		writes := slices.Concat(packEntries(blocks, now), packEntries(results, now.Add(state.PackingAge-followedResultsAge)))
		preload.BlockCount, preload.ResultsCount = preload.BlockCount+len(blocks), preload.ResultsCount+len(results)
		for batch := range slices.Chunk(writes, maxBatchWriteCount) {
			_, err := store.Commit(nil, batch)
			for attemptCount := 1; err != nil && attemptCount < maxPreloadAttemptCount; attemptCount++ {
				_, err = store.Commit(nil, batch)
			}
			if err != nil {
				return preload, fmt.Errorf("add the entries of partition %d: %w", partition, err)
			}
			for _, write := range batch {
				preload.KeyCount, preload.ByteCount = preload.KeyCount+1, preload.ByteCount+len(write.Key)+len(write.Value)
			}
		}
	}
	return preload, nil
}

// packEntries returns the writes of entries, which are in key order, as compaction would have packed them at now.
func packEntries(entries []meta.Entry, now time.Time) []meta.Write {
	packedCount := sort.Search(len(entries), func(index int) bool { return !state.IsDueForPacking(entries[index].Key, now.Unix()) })
	writes := state.CatalogLayout.BuildPages(entries[:packedCount])
	for _, entry := range entries[packedCount:] {
		writes = append(writes, meta.Write{Key: entry.Key, Value: entry.Value})
	}
	return writes
}

// buildEntries returns one entry per objectSeconds, with the fields that compaction sets. They vary like real ones, which
// determines the size of a page.
func buildEntries(whole state.Collection, partition int, now time.Time, retention time.Duration, objectSeconds int64) (entries []meta.Entry) {
	collection, random := whole.SelectPartition(partition), rand.New(rand.NewPCG(uint64(now.Unix()), uint64(partition)))
	for maxTime := now.Add(-time.Hour).Unix(); maxTime > now.Add(preloadMargin-retention).Unix(); maxTime -= objectSeconds {
		name := state.FormatObjectName(collection, state.Guard{Record: state.KindCompact.FormatName(partition)}, random.Uint64())
		contents := state.Contents{MinTime: maxTime - objectSeconds + 1, MaxTime: maxTime}
		if whole == state.CollectionBlocks {
			contents.FirstWindow, contents.LastWindow, contents.PrecedingCut, contents.HasOnlyKeptTraces = contents.MinTime, maxTime, 1, true
		} else {
			contents.SealTime, contents.MaxSealDelaySeconds, contents.RowDigest = maxTime, objectSeconds, random.Uint32()
		}
		entry := state.Object{BucketDirectory: "0123456789abcdef", CreatedAt: maxTime - random.Int64N(300), Contents: contents}
		entries = append(entries, meta.Entry{Key: collection.FormatObjectKey(state.AppendWriterID(name, 1), &contents), Value: state.Encode(entry), Revision: 1})
	}
	slices.Reverse(entries)
	return entries
}

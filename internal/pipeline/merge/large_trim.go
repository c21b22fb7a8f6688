package merge

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// minTrimmedGroupBytes of residuals make a group large. Its samples take less than that.
	minTrimmedGroupBytes = 128 << 10
	// The samples, and the band of each quantile, take up to 1/trimmedMemoryDivisor of a large group's residuals.
	trimmedMemoryDivisor = 64
)

// groupSizes describes the shards of level 0 of a quantile, from their indexes.
type groupSizes struct {
	bytesByLargeKey map[string]int64
	pageKeyCount    int
	// pageBytes is the size of all rows, and largeBytes that of the large groups.
	pageBytes, largeBytes int64
	// These are the memory of a selection from all residuals of a group at once, and that of trimResiduals.
	untrimmedMemoryBytes, trimmedMemoryBytes int64
}

func (size *groupSizes) needsTrimming() bool {
	return size.largeBytes > size.pageBytes/2 && size.trimmedMemoryBytes < size.untrimmedMemoryBytes/2
}

func (size *groupSizes) selectMemoryBytes() int64 {
	if size.needsTrimming() {
		return size.trimmedMemoryBytes
	}
	return size.untrimmedMemoryBytes
}

// measureGroups reads no page, so it underestimates each group by up to two pages per shard.
func (reader *LargeReader) measureGroups(runs shardRuns) (size groupSizes, err error) {
	size.bytesByLargeKey = map[string]int64{}
	var maxBufferBytes int64
	err = reader.visitShards(runs, func(_ *state.Object, table *sortedtable.Reader) error {
		var previousKey string
		for index := table.FindPage(reader.Keys.Start); table.GetPageKey(index) != nil; index++ {
			key, pageBytes := string(table.GetPageKey(index)), table.GetUncompressedPageBytes(index)
			if size.pageBytes += pageBytes; key != previousKey { // The page may start with rows of other groups.
				pageBytes = max(pageBytes-shardPageBytes, 0)
			}
			if size.bytesByLargeKey[key] += pageBytes; reader.Keys.End != nil && key >= string(reader.Keys.End) {
				break
			}
			previousKey = key
		}
		size.untrimmedMemoryBytes += reader.measureResiduals(table)
		maxBufferBytes = max(maxBufferBytes, table.MeasureScan(reader.Keys).BufferBytes)
		return nil
	})
	size.pageKeyCount = len(size.bytesByLargeKey)
	maps.DeleteFunc(size.bytesByLargeKey, func(_ string, byteCount int64) bool { return byteCount < minTrimmedGroupBytes })
	for _, byteCount := range size.bytesByLargeKey {
		size.largeBytes += byteCount
	}
	// Each large group has up to minTrimmedGroupBytes/2 of samples, whatever its size.
	size.trimmedMemoryBytes = maxBufferBytes + size.pageBytes - size.largeBytes + int64(len(size.bytesByLargeKey))*minTrimmedGroupBytes/2 +
		size.largeBytes/trimmedMemoryDivisor*int64(1+len(reader.Rule.Query.Quantiles))
	return size, err
}

// measureTrimming returns the memory of trimResiduals, or 0 if it does not apply to runs or exceeds the reader's limit.
func (reader *LargeReader) measureTrimming(runs shardRuns) (int64, error) {
	if len(reader.Window.Merges) > 0 || !reader.hasOnlyQuantileResiduals(runs) {
		return 0, nil
	}
	size, err := reader.measureGroups(runs)
	if err != nil || !size.needsTrimming() || size.trimmedMemoryBytes > cmp.Or(reader.maxBytes, maxReadBytes) {
		return 0, err
	}
	return size.trimmedMemoryBytes, nil
}

// TrimCache holds the trimmed shards of recently read windows.
type TrimCache = boundedcache.Cache[string, trimmedShards]

// trimmedShards is immutable.
type trimmedShards struct {
	bands  aggregate.QuantileBands
	byName map[string]aggregate.TrimmedRun
}

// coversLargeGroups reports whether the groups that have become large since the choice of the bands are negligible.
func (trimmed trimmedShards) coversLargeGroups(size groupSizes) bool {
	var uncoveredBytes int64
	for key, byteCount := range size.bytesByLargeKey {
		if trimmed.bands[key] == nil {
			uncoveredBytes += byteCount
		}
	}
	return uncoveredBytes <= size.largeBytes/trimmedMemoryDivisor
}

// trimResiduals returns small tables with the same final rows as its input. It reads each shard twice, one at a time.
// While the cached bands contain the ranks, it reads only the shards that are new, once.
func (reader *LargeReader) trimResiduals(sharedTables []*sortedtable.Reader, runs shardRuns, start []byte, size groupSizes) ([]*sortedtable.Reader, error) {
	cache, cacheKey := cmp.Or(reader.TrimmedShards, &TrimCache{}), fmt.Sprintf("%s %q %q", reader.Window.FormatName(), start, reader.Keys.End)
	trimWith := func(earlier trimmedShards) (tables []*sortedtable.Reader, err error) {
		trimmed, trimmedRuns, err := reader.trimShards(earlier, sharedTables, runs, start)
		if err != nil || !trimmed.bands.ContainsRanks(trimmedRuns, reader.Rule.Query.Quantiles) {
			return nil, err
		}
		byteCount := 0
		for _, run := range trimmedRuns {
			tables, byteCount = append(tables, run.Table), byteCount+run.Table.MemoryBytes()
		}
		cache.Put(cacheKey, trimmed, byteCount)
		return tables, nil
	}
	if cached, isCached := cache.Get(cacheKey); isCached && cached.coversLargeGroups(size) {
		if tables, err := trimWith(cached); tables != nil || err != nil {
			return tables, err
		}
	}
	sampler := aggregate.NewQuantileSampler(size.bytesByLargeKey)
	sampleTable := func(_ *state.Object, table *sortedtable.Reader) error {
		return sampler.AddRows(reader.scanTable(table, start))
	}
	err := reader.visitShards(runs, sampleTable)
	for _, table := range sharedTables {
		err = cmp.Or(err, sampleTable(nil, table))
	}
	if err != nil {
		return nil, err
	}
	tables, err := trimWith(trimmedShards{bands: sampler.SelectBands(reader.Rule.Query.Quantiles)})
	if tables == nil && err == nil {
		err = fmt.Errorf("%w: the sampled bands of window %s lack a rank", aggregate.ErrCorrupt, reader.Window.FormatName())
	}
	return tables, err
}

// trimShards also returns all trimmed runs, including those of sharedTables.
func (reader *LargeReader) trimShards(
	earlier trimmedShards, sharedTables []*sortedtable.Reader, runs shardRuns, start []byte,
) (trimmed trimmedShards, all []aggregate.TrimmedRun, err error) {
	trimmed = trimmedShards{bands: earlier.bands, byName: map[string]aggregate.TrimmedRun{}}
	err = reader.visitShards(runs, func(shard *state.Object, table *sortedtable.Reader) (err error) {
		run, isTrimmed := earlier.byName[shard.Name]
		if !isTrimmed {
			run, err = trimmed.bands.TrimRows(reader.scanTable(table, start))
		}
		trimmed.byName[shard.Name], all = run, append(all, run)
		return err
	})
	for _, table := range sharedTables {
		run, trimErr := trimmed.bands.TrimRows(reader.scanTable(table, start))
		all, err = append(all, run), cmp.Or(err, trimErr)
	}
	return trimmed, all, err
}

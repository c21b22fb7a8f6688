package rowcache

import (
	"context"
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
)

// MaxPartBytes bounds the group keys and values of one Load.
const MaxPartBytes = 4 << 20

const (
	// The rows of all running loads take up to 1/loadShareDivisor of the cache's size, in addition to it.
	loadShareDivisor = 2
	// A load adds to Cache.loadingBytes in steps of at least reservationStepBytes.
	reservationStepBytes = 4 << 10
)

var errLoadLimit = errors.New("the running loads of the row cache exceed their memory limit")

// Loader reads what the cache lacks, from the snapshot of one View. Its loads set the Rows of each argument.
type Loader interface {
	// LoadUnsealed gets loads in which those of one window are adjacent. No query waits for it if isPrefetch is true.
	LoadUnsealed(ctx context.Context, partition int, loads []*Load, isPrefetch bool) error
	// LoadSealed gets loads of one rule, in ascending order of their windows.
	LoadSealed(ctx context.Context, partition int, loads []*Load) error
	// ListVersions returns the rule versions that have rows in each of runs, in ascending order.
	ListVersions(ctx context.Context, partition int, runs []merge.StoredRun) ([][]rules.Version, error)
}

// Load asks for the rows of one rule window in one partition.
type Load struct {
	Rule      *rules.Rule
	WindowEnd int64
	// Runs holds all runs of an unsealed window. The cache has the rows of the first KnownRunCount of them, so Rows gets only
	// the groups of the others: with the merged value of those runs, or if aggregate.HasMembers, the final value of all runs.
	Runs          []merge.StoredRun
	KnownRunCount int
	Rows          LoadedRows

	entry *entry
	// result holds the rows of the known runs, and after the load all rows.
	result part
}

// releaseLoads ends the reservations of loads.
func releaseLoads(loads []*Load) {
	for _, load := range loads {
		load.Rows.cache.loadingBytes.Add(-load.Rows.reservedBytes)
	}
}

// LoadedRows holds the rows of a Load.
type LoadedRows struct {
	keys, values Rows
	// IsTooLarge says that the rows exceed MaxPartBytes.
	IsTooLarge bool

	cache         *Cache
	reservedBytes int64 // Of cache.loadingBytes.
	isRefused     bool  // AddRow has returned errLoadLimit.
}

// AddRow copies a row. The cache discards the rows after an error, also if the Loader does not return it.
func (loaded *LoadedRows) AddRow(groupKey, value []byte) error {
	if len(loaded.keys.values)+len(loaded.values.values)+len(groupKey)+len(value) > MaxPartBytes {
		loaded.IsTooLarge = true
		return ErrTooLarge
	}
	if addedBytes := loaded.keys.measureBytes() + loaded.values.measureBytes() - loaded.reservedBytes; addedBytes >= reservationStepBytes {
		loaded.reservedBytes += addedBytes
		loaded.isRefused = loaded.cache.loadingBytes.Add(addedBytes) > loaded.cache.maxBytes/loadShareDivisor
	}
	if loaded.isRefused {
		return errLoadLimit
	}
	loaded.keys.addRow(0, groupKey)
	loaded.values.addRow(0, value)
	return nil
}

// newLoad returns the load that turns cached into the rows of current.
func newLoad(rule *entry, windowEnd int64, cached part, current *source) *Load {
	load := &Load{Rule: rule.rule, WindowEnd: windowEnd, Runs: current.runs, Rows: LoadedRows{cache: rule.cache}, entry: rule, result: part{source: current}}
	if current != sealedSource && cached.source.isPrefixOf(current) {
		load.KnownRunCount, load.result.rows = len(cached.source.runs), cached.rows
	}
	return load
}

func (load *Load) isSealed() bool { return load.result.source == sealedSource }

// storeResult completes load.result, and caches it.
func (load *Load) storeResult(partition int) error {
	update, err := load.entry.encodeRows(&load.Rows)
	if err == nil {
		load.result.rows, err = applyUpdate(load.result.rows, update, aggregate.HasMembers(load.Rule))
	}
	load.Rows.keys, load.Rows.values = Rows{}, Rows{}
	if err == nil {
		load.entry.storePart(load.WindowEnd, partition, load.result)
	}
	return err
}

// runLoads returns ErrTooLarge if it has excluded the rule of any of loads from the cache.
// The sealed ones of loads belong to one rule, and precede the others. The caller must call releaseLoads.
func (view *View) runLoads(ctx context.Context, partition int, loads []*Load, isPrefetch bool) (err error) {
	sealedCount := slices.IndexFunc(loads, func(load *Load) bool { return !load.isSealed() })
	if sealedCount < 0 {
		sealedCount = len(loads)
	}
	if sealedCount > 0 {
		err = view.loader.LoadSealed(ctx, partition, loads[:sealedCount])
	}
	if err == nil && sealedCount < len(loads) {
		err = view.loader.LoadUnsealed(ctx, partition, loads[sealedCount:], isPrefetch)
	}
	if errors.Is(err, ErrTooLarge) {
		view.cache.excludeRule(loads[0].entry)
	}
	if err != nil {
		return err
	}
	var tooLargeErr error
	for _, load := range loads {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := load.storeResult(partition); errors.Is(err, ErrTooLarge) {
			view.cache.excludeRule(load.entry)
			tooLargeErr = err
		} else if err != nil {
			return err
		}
	}
	view.cache.evictWindows()
	return tooLargeErr
}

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

// Loader reads what the cache lacks, from the snapshot of one View. Its loads set the Rows of each argument.
type Loader interface {
	// LoadUnsealed gets loads in which those of one window are adjacent. No query waits for it if isPrefetch is true.
	LoadUnsealed(ctx context.Context, partition int, loads []*Load, isPrefetch bool) error
	// LoadSealed gets loads of one rule, in ascending order of their windows.
	LoadSealed(ctx context.Context, partition int, loads []*Load) error
	// ListVersions returns the rule versions that have rows in run, in ascending order.
	ListVersions(ctx context.Context, run merge.StoredRun) ([]rules.Version, error)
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

// LoadedRows holds the rows of a Load.
type LoadedRows struct {
	keys, values Rows
	// IsTooLarge says that the rows exceed MaxPartBytes.
	IsTooLarge bool
}

// AddRow copies a row, or returns ErrTooLarge.
func (loaded *LoadedRows) AddRow(groupKey, value []byte) error {
	if len(loaded.keys.values)+len(loaded.values.values)+len(groupKey)+len(value) > MaxPartBytes {
		loaded.IsTooLarge = true
		return ErrTooLarge
	}
	loaded.keys.addRow(0, groupKey)
	loaded.values.addRow(0, value)
	return nil
}

// newLoad returns the load that turns cached into the rows of current.
func newLoad(rule *entry, windowEnd int64, cached part, current *source) *Load {
	load := &Load{Rule: rule.rule, WindowEnd: windowEnd, Runs: current.runs, entry: rule, result: part{source: current}}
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
	load.Rows = LoadedRows{}
	if err == nil {
		load.entry.storePart(load.WindowEnd, partition, load.result)
	}
	return err
}

// runLoads returns ErrTooLarge if it has excluded the rule of any of loads from the cache.
// The sealed ones of loads belong to one rule, and precede the others.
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

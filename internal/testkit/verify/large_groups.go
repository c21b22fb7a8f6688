package verify

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const (
	groupShardBits = 6
	// sampledGroupsPerShard gives a sample of about 2,000 groups per window.
	sampledGroupsPerShard = 32
)

// groupEntries has one entry per span: its group key, shifted left by a bit that is 1 if the span is in doubt.
// A hash of the key selects the shard, so that shards are sorted independently.
type groupEntries [1 << groupShardBits][]uint64

func (entries *groupEntries) addSpan(key workload.GroupKey, isInDoubt bool) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	entry, shard := uint64(key)<<1, uint64(key)*fibonacciMultiplier>>(64-groupShardBits)
	if isInDoubt {
		entry++
	}
	entries[shard] = append(entries[shard], entry)
}

// groupRecord is what the sources imply for one window of the high-cardinality rule.
type groupRecord struct {
	pending    []*groupEntries // Not yet condensed into the other fields.
	groupCount countRange
	sample     map[workload.GroupLabels]countRange // Span counts.
}

func (run *largeChecker) getGroups(windowStart int64) *groupRecord {
	if run.groups[windowStart] == nil {
		run.groups[windowStart] = &groupRecord{sample: map[workload.GroupLabels]countRange{}}
	}
	return run.groups[windowStart]
}

// condenseGroups frees the entries of the windows that start at or before lastStart, which must be complete.
func (run *largeChecker) condenseGroups(ctx context.Context, lastStart int64) error {
	for start, groups := range run.groups {
		if start > lastStart || groups.pending == nil {
			continue
		}
		err := run.runParallel(ctx, 1<<groupShardBits, func(shard int) error {
			run.condenseShard(groups, shard)
			return nil
		})
		if err != nil {
			return err
		}
		groups.pending = nil
	}
	return nil
}

func (run *largeChecker) condenseShard(groups *groupRecord, shard int) {
	parts := make([][]uint64, len(groups.pending))
	for index, pending := range groups.pending {
		parts[index] = pending[shard]
	}
	entries := slices.Concat(parts...)
	slices.Sort(entries)
	var groupCount countRange
	for index, entry := range entries {
		if index == 0 || entry>>1 != entries[index-1]>>1 {
			groupCount.addElement(entry&1 == 1) // Acknowledged entries sort first.
		}
	}
	findEntry := func(entry uint64) uint64 {
		index, _ := slices.BinarySearch(entries, entry)
		return uint64(index)
	}
	random := rand.New(rand.NewPCG(run.large.Seed, uint64(shard)))

	run.mutex.Lock()
	defer run.mutex.Unlock()
	groups.groupCount.addRange(groupCount)
	for range min(len(entries), sampledGroupsPerShard) {
		entry := entries[random.IntN(len(entries))] &^ 1
		first, firstInDoubt, end := findEntry(entry), findEntry(entry+1), findEntry(entry+2)
		groups.sample[workload.GroupKey(entry>>1).FormatLabels()] = countRange{firstInDoubt - first, end - firstInDoubt}
	}
}

// checkCountingRules checks the rules that count every span. It reads their windows in parallel.
func (run *largeChecker) checkCountingRules(ctx context.Context) error {
	starts := slices.DeleteFunc(slices.Sorted(maps.Keys(run.windows)), func(start int64) bool { return !run.large.isChecked(start) })
	return run.runParallel(ctx, len(starts), func(index int) error {
		window := run.windows[starts[index]]
		if err := run.checkCountingRule(ctx, run.spanCountRule, window, nil); err != nil || run.highCardinalityRule == nil {
			return err
		}
		return run.checkCountingRule(ctx, run.highCardinalityRule, window, run.groups[window.start])
	})
}

// checkCountingRule checks the total of one window of rule, and its groups unless groups is nil.
func (run *largeChecker) checkCountingRule(ctx context.Context, rule *ruleVersion, window *windowRecord, groups *groupRecord) error {
	if !rule.isActive(window.start) {
		return nil
	}
	var spanCount, rowCount, invalidCount uint64
	sampledCounts := map[workload.GroupLabels]uint64{}
	query := api.ResultQuery{Rule: rule.Name, Start: &window.start, End: new(window.start + 1)}
	err := run.cluster.StreamResults(ctx, query, func(result api.Result) error {
		spanCount, rowCount = spanCount+result.Count, rowCount+1
		if result.State != api.StateSealed || result.Value != strconv.FormatUint(result.Count, 10) {
			invalidCount++
		}
		if labels := workload.MakeGroupLabels(result.Group); groups != nil && groups.sample[labels] != (countRange{}) {
			sampledCounts[labels] = result.Count
		}
		return nil
	})
	subject := fmt.Sprintf("rule %s, window %d", rule.Name, window.start)
	if err != nil {
		return fmt.Errorf("read results of %s: %w", subject, err)
	}

	run.mutex.Lock()
	defer run.mutex.Unlock()
	if invalidCount > 0 {
		run.addViolation(CheckResult, "%s: %d rows are not sealed, or have a value other than their count", subject, invalidCount)
	}
	run.checkCount(CheckResult, subject+": the sum of counts", spanCount, countRange{window.acknowledgedCount, window.untrackedCount})
	if groups == nil {
		return nil
	}
	run.checkCount(CheckResult, subject+": the number of groups", rowCount, groups.groupCount)
	for labels, expected := range groups.sample {
		run.checkCount(CheckResult, fmt.Sprintf("%s: the count of group %v", subject, labels), sampledCounts[labels], expected)
	}
	run.report.MaxGroupCount = max(run.report.MaxGroupCount, rowCount)
	run.report.SampledGroupCount += len(groups.sample)
	return nil
}

package aggregate

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// ShardedTable is a Table whose FoldBatch and Flush run on several workers. A rule version belongs to one shard, with
// its budget, so the rows and the rejected spans do not depend on the number of shards.
type ShardedTable struct {
	workers platform.Workers
	shards  []*Table
	// matchesByShard is the result of divideMatches.
	matchesByShard [][]match.RuleMatches
}

// NewShardedTable returns an empty table with one shard per worker.
func NewShardedTable(workers platform.Workers) *ShardedTable {
	table := &ShardedTable{workers: workers, matchesByShard: make([][]match.RuleMatches, max(workers.Count, 1))}
	for range table.matchesByShard {
		table.shards = append(table.shards, NewTable())
	}
	return table
}

func (table *ShardedTable) selectShard(program *match.Program, ruleIndex int) int {
	return int(uint64(program.Rules()[ruleIndex].Version) % uint64(len(table.shards)))
}

// divideMatches returns the matches of each shard, in their order. The result is valid until the next call.
func (table *ShardedTable) divideMatches(program *match.Program, matches []match.RuleMatches) [][]match.RuleMatches {
	lists := table.matchesByShard
	if len(lists) == 1 {
		return append(lists[:0], matches)
	}
	for index := range lists {
		clear(lists[index])
		lists[index] = lists[index][:0]
	}
	for index := range matches {
		list := &lists[table.selectShard(program, matches[index].RuleIndex)]
		*list = append(*list, matches[index])
	}
	return lists
}

// Fold is Table.Fold.
func (table *ShardedTable) Fold(
	program *match.Program, windowStart int64, matches []match.Match, options FoldOptions,
) (exceeded *rules.Rule) {
	if len(table.shards) == 1 {
		return table.shards[0].Fold(program, windowStart, matches, options)
	}
	for index := 0; options.EnforceBudgets && index < len(matches); index++ {
		shard := table.shards[table.selectShard(program, matches[index].RuleIndex)]
		if exceeded = shard.findExceededRule(program, windowStart, matches[index:index+1]); exceeded != nil {
			return exceeded
		}
	}
	options.EnforceBudgets = false
	for index := range matches {
		table.shards[table.selectShard(program, matches[index].RuleIndex)].Fold(program, windowStart, matches[index:index+1], options)
	}
	return nil
}

// FindBudgetRisks returns, for each of positionCount positions, whether a budget might reject its span, or nil if none
// might. The other spans can be folded first, without enforcement: that changes no decision about those at risk.
func (table *ShardedTable) FindBudgetRisks(
	program *match.Program, windowStart int64, matches []match.RuleMatches, positionCount int,
) (isAtRisk []bool) {
	for index := range matches {
		shard := table.shards[table.selectShard(program, matches[index].RuleIndex)]
		shard.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
		for _, group := range shard.findGroupsAtRisk(&matches[index]) {
			if isAtRisk == nil {
				isAtRisk = make([]bool, positionCount)
			}
			for _, position := range matches[index].GetPositions(&group) {
				isAtRisk[position] = true
			}
		}
	}
	return isAtRisk
}

// FoldBatch is Fold for the matches of many spans, with one lookup per group. It counts the usage of budgets, but
// enforces none: see FindBudgetRisks.
func (table *ShardedTable) FoldBatch(
	program *match.Program, windowStart int64, matches []match.RuleMatches, candidates *Candidates,
) {
	lists := table.divideMatches(program, matches)
	table.workers.ForEach(len(lists), func(index int) {
		table.shards[index].foldBatch(program, windowStart, lists[index], candidates)
	})
}

// Size is Table.Size.
func (table *ShardedTable) Size() (byteCount int) {
	for _, shard := range table.shards {
		byteCount += shard.Size()
	}
	return byteCount
}

// Flush is Table.Flush, except that each shard has its own run of a partition and window end.
func (table *ShardedTable) Flush(partitionCount int) []Run {
	runsByShard := make([][]Run, len(table.shards))
	table.workers.ForEach(len(table.shards), func(index int) { runsByShard[index] = table.shards[index].Flush(partitionCount) })
	clear(table.matchesByShard)
	runs := slices.Concat(runsByShard...)
	slices.SortStableFunc(runs, compareRuns)
	return runs
}

package merge

import (
	"cmp"
	"fmt"
)

// LargeRuleOptions say which rule windows are merged separately, and how. They never affect a result, so they may
// differ between workers. A field that is 0 has its default.
type LargeRuleOptions struct {
	LargeRuleBytes  int64 `default:"8388608" help:"Bytes of one rule's residuals, per window and partition, from which a worker merges them separately from the other rules."`
	RuleBudgetBytes int64 `default:"17179869184" help:"Bytes of one rule's unfinished windows in the whole cluster, above which status reports the rule. Its results stay exact."`
	// FanIn runs of one level are merged into one of the next level.
	FanIn int `kong:"-"`
	// One commit of a large window adds up to StepShardCount objects of about ShardBytes.
	StepShardCount int `kong:"-"`
	ShardBytes     int `kong:"-"`
	// RewriteBytes is the size of the shared runs that one commit rewrites, and of the run objects that it writes.
	RewriteBytes int64 `kong:"-"`
	// MemoryBytes is the memory of the worker.
	MemoryBytes int64 `kong:"-"`
}

// maxLargeRuleBytes keeps the FanIn shards of level 0 that a merge holds below maxReadBytes.
const maxLargeRuleBytes = 16 << 20

// Validate reports an option that is out of range.
func (options LargeRuleOptions) Validate() error {
	if options.LargeRuleBytes < 0 || options.LargeRuleBytes > maxLargeRuleBytes {
		return fmt.Errorf("--large-rule-bytes=%d: expected 1 to %d", options.LargeRuleBytes, maxLargeRuleBytes)
	}
	if options.RuleBudgetBytes < 0 {
		return fmt.Errorf("--rule-budget-bytes=%d: expected a positive value", options.RuleBudgetBytes)
	}
	return nil
}

func (options LargeRuleOptions) applyDefaults() LargeRuleOptions {
	return LargeRuleOptions{
		LargeRuleBytes: cmp.Or(options.LargeRuleBytes, 8<<20), RuleBudgetBytes: cmp.Or(options.RuleBudgetBytes, 16<<30),
		FanIn: cmp.Or(options.FanIn, 16), StepShardCount: cmp.Or(options.StepShardCount, 8),
		ShardBytes:   cmp.Or(options.ShardBytes, 48<<20), // Compaction does not rewrite results of this size.
		RewriteBytes: cmp.Or(options.RewriteBytes, 64<<20), MemoryBytes: cmp.Or(options.MemoryBytes, 2<<30),
	}
}

package benchmark

import (
	"context"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// compactionSlack covers the hold and the flush before the last block, and the interval of the compaction task.
	compactionSlack = 80 * time.Second
	// idlePeriod is the time over which the cost of the idle cluster is measured.
	idlePeriod = 30 * time.Second
	// minCheckPeriod is the time that must remain for the check before the first traces expire.
	minCheckPeriod = 45 * time.Second
)

// computeCompactionEnd returns the offset by which all blocks are merged. The period of the last block must end,
// and the partitions then take turns during the next one.
func (options *Options) computeCompactionEnd() time.Duration {
	return options.Workload.Duration + options.Lateness + 2*options.CompactionPeriod + compactionSlack
}

func (options *Options) checkCompactionPeriod() error {
	runLength := options.computeCompactionEnd() + idlePeriod + minCheckPeriod
	if options.CompactionPeriod != 0 && (state.RetentionDivisor-1)*options.CompactionPeriod < runLength {
		return fmt.Errorf("--compaction-period is %v, with which traces expire before the check of --duration=%v",
			options.CompactionPeriod, options.Workload.Duration)
	}
	return nil
}

// listNodeArguments sets the compaction period through the trace retention, which limits it in every release.
func (options *Options) listNodeArguments() []string {
	if options.CompactionPeriod == 0 {
		return options.NodeArguments
	}
	retention := (state.RetentionDivisor * options.CompactionPeriod).String()
	return append([]string{"--trace-retention=" + retention, "--span-retention=" + retention}, options.NodeArguments...)
}

// measureCompaction samples the cluster once it has merged all blocks, and again after it has been idle.
func (current *measurement) measureCompaction(ctx context.Context) (err error) {
	end := current.start.Add(current.options.computeCompactionEnd())
	current.progress.Printf("Waiting %v for compaction", (time.Until(end) + idlePeriod).Round(time.Second))
	for _, sample := range []*Sample{&current.report.AfterCompaction, &current.report.AfterIdlePeriod} {
		if err := load.SleepUntil(ctx, end); err != nil {
			return err
		}
		if *sample, err = current.takeNetworkSample(ctx); err != nil {
			return err
		}
		end = time.Now().Add(idlePeriod)
	}
	return nil
}

// computeCompactionCost returns the growth of a counter from the last seal until all blocks were merged, less the
// growth of an idle cluster's counter in that time.
func (report *Report) computeCompactionCost(getCounter func(*Sample) int64) float64 {
	sealed, compacted, idle := &report.AtSeal, &report.AfterCompaction, &report.AfterIdlePeriod
	idleRate := float64(getCounter(idle)-getCounter(compacted)) / (idle.Offset - compacted.Offset).Seconds()
	return float64(getCounter(compacted)-getCounter(sealed)) - idleRate*(compacted.Offset-sealed.Offset).Seconds()
}

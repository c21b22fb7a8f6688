// Package store is step 5: each trace-ID partition writes kept spans to trace blocks, and evaluates
// the rules over the spans that reduce could not.
package store

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	maxInputBytes = 96 << 20
	// maxResidualBytes ends one commit's evaluation of deferred spans. A worker runs all its partitions at once.
	maxResidualBytes = 64 << 20
	// One commit combines saved objects of up to maxRewrittenBytes. It rewrites whatever it does not evaluate.
	maxRewrittenBytes = 32 << 20
	// maxConcurrentBuilds bounds the memory of a worker's blocks. Each may decode 100 MB from a few KB of input.
	maxConcurrentBuilds = 2
)

// buildSlots is a semaphore of the process. Its holders only compute, so it needs no platform.Scheduler.
var buildSlots = make(chan struct{}, maxConcurrentBuilds)

func buildBlock(inputs [][]byte, mayStop bool, visit func(reason traceblock.Reason, window int64)) (traceblock.Build, error) {
	buildSlots <- struct{}{}
	defer func() { <-buildSlots }()
	return traceblock.BuildBlockOfPrefix(inputs, mayStop, visit)
}

// Partition runs one partition on one worker. No result depends on its state between commits.
type Partition struct {
	task.Consumer
	rules *ruleset.Cache
	// expansionRatio is that of the latest measured block, or 0: see defaultExpansionRatio.
	expansionRatio float64
	marks          []offerMark // Oldest first.
	// planned holds the blocks of the next batches, in order.
	planned          []*plannedBuild
	remoteBuildCount int
}

// NewPartition returns the partition with the given index.
func NewPartition(environment *state.Environment, objects *object.Client, rules *ruleset.Cache, index int) *Partition {
	environment.Network.Handle(transport.MethodBuildBlock, handleBuild)
	return &Partition{rules: rules, Consumer: task.Consumer{Environment: environment, Objects: objects, Step: state.KindStore, Partition: index}}
}

// Advance commits one batch of reduce outputs, if one is due.
func (partition *Partition) Advance(snapshot *state.Snapshot) error {
	batch, err := partition.beginBatch(snapshot)
	if batch == nil || err != nil {
		return err
	}
	defer batch.Release()
	if err := partition.addBlock(batch, &snapshot.Coordinator, &snapshot.Cursors.Store[partition.Partition]); err != nil {
		return fmt.Errorf("write a trace block: %w", err)
	}
	if err := partition.evaluateDeferred(batch, snapshot.BuildView()); err != nil {
		return fmt.Errorf("evaluate raw spans: %w", err)
	}
	if err := partition.addRejections(batch); err != nil {
		return err
	}
	if err := batch.CommitCursor(batch.Cursor); err != nil {
		return err
	}
	partition.Environment.TeamUsage.AddBlock(batch.blockBytes)
	return nil
}

func (partition *Partition) addBlock(batch *cursorBatch, coordinator *state.Coordinator, previous *state.StoreCursor) error {
	inputs := batch.listKeptItems()
	batch.Cursor.PartialOutput = state.PartialOutput{}
	if len(inputs) == 0 {
		return nil
	}
	contents := state.Contents{
		MinTime: coordinator.ClusterTime, MaxTime: coordinator.FindStorageTime(), FirstWindow: coordinator.ClusterTime,
		PeakTime: coordinator.PeakTime, PrecedingCut: previous.Cut, HasOnlyKeptTraces: true, LastWindow: 1,
	}
	contents.SplitCount = batch.countSplits(partition.Environment.GetLayout(), partition.Partition)
	outputIndex := batch.findOnlyOutput(partition.Partition)
	built, err := partition.buildNextBlock(batch, inputs, outputIndex >= 0, func(reason traceblock.Reason, window int64) {
		contents.HasOnlyKeptTraces = contents.HasOnlyKeptTraces && reason.KeepsTrace()
		contents.SpanCount++
		if reason != traceblock.ReasonOutOfWindow {
			batch.Cursor.Counts.GetOrCreate(window).Raw[reason]++
			contents.FirstWindow, contents.LastWindow = min(contents.FirstWindow, window), max(contents.LastWindow, window)
		}
	})
	if err != nil {
		return err
	}
	if built.DecodedBytes >= minMeasuredBytes {
		partition.expansionRatio = float64(built.DecodedBytes) / float64(built.ItemBytes)
	}
	if built.IsPartial {
		batch.stopInOutput(previous, outputIndex, built.ItemBytes)
	}
	batch.blockBytes = len(built.Block)
	_, err = batch.AddObject(state.CollectionBlocks.SelectPartition(partition.Partition), built.Block, contents)
	return err
}

func (partition *Partition) addRejections(batch *cursorBatch) error {
	hasRejections := func(output *state.Output) bool { return len(output.Rejections.ByWindow) > 0 }
	if partition.Partition != 0 || !slices.ContainsFunc(batch.Outputs, hasRejections) {
		return nil
	}
	total, err := ReadRejections(partition.Environment.Meta)
	if err != nil {
		return err
	}
	for _, output := range batch.Outputs {
		total.Add(output.Rejections, partition.Environment.View.Get().ClusterTime)
	}
	batch.Put(state.RejectionsKey, total)
	return nil
}

// ReadRejections returns the cluster's counts of out-of-window spans.
func ReadRejections(store meta.Store) (state.Rejections, error) {
	records, err := state.ReadRecords[state.Rejections](store, meta.SelectKey(state.RejectionsKey))
	if len(records) == 0 {
		return state.Rejections{}, err
	}
	return *records[0], nil
}

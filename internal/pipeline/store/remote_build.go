package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// buildTimeout includes the callee's wait for one of its buildSlots.
const buildTimeout = 10 * time.Second

// spanVisitor receives each span of a block.
type spanVisitor func(reason traceblock.Reason, window int64)

// remoteBuild is a block that another worker builds. A build has no effect there.
type remoteBuild struct {
	itemBytes int
	finished  platform.Event
	// response and err are set before finished.
	response []byte
	err      error
}

// selectBuilder returns the healthy workers of this zone in turn, or this one if there is no other.
func (partition *Partition) selectBuilder() string {
	environment := partition.Environment
	builders := slices.DeleteFunc(slices.Clone(environment.View.Get().Workers), func(worker *state.Worker) bool {
		return worker.Zone != environment.Self.Zone || worker.ID == environment.Self.ID || worker.Unreachable || worker.IsSlow
	})
	if partition.remoteBuildCount++; len(builders) == 0 {
		return environment.Self.FormatTarget()
	}
	return builders[partition.remoteBuildCount%len(builders)].FormatTarget()
}

func (partition *Partition) startRemoteBuild(items [][]byte) *remoteBuild {
	environment, target := partition.Environment, partition.selectBuilder()
	build, request := &remoteBuild{finished: environment.Scheduler.NewEvent()}, make([][]byte, 0, 2*len(items))
	for _, item := range items {
		request, build.itemBytes = append(request, binary.AppendUvarint(nil, uint64(len(item))), item), build.itemBytes+len(item)
	}
	environment.Scheduler.Go(func() {
		build.response, build.err = environment.Network.Call(target, transport.MethodBuildBlock, buildTimeout, request...)
		build.finished.Set()
	})
	return build
}

// spanClass is the arguments of a spanVisitor.
type spanClass struct {
	reason traceblock.Reason
	window int64
}

// handleBuild returns the decoded size of the request's items, their block, and the count of spans in each spanClass.
func handleBuild(request []byte) ([]byte, error) {
	var items [][]byte
	decoder := codec.NewDecoder(request)
	for decoder.HasMore() {
		items = append(items, decoder.ReadBytes())
	}
	var classes []spanClass
	counts := map[spanClass]int64{}
	built, err := buildBlock(items, false, func(reason traceblock.Reason, window int64) {
		class := spanClass{reason, window}
		if counts[class]++; len(counts) > len(classes) {
			classes = append(classes, class)
		}
	})
	response := codec.AppendBytes(codec.AppendVarints(nil, int64(built.DecodedBytes)), built.Block)
	for _, class := range classes {
		response = codec.AppendVarints(response, int64(class.reason), class.window, counts[class])
	}
	return response, cmp.Or(decoder.Err(), err)
}

// waitForBlock is buildBlock for inputs, of which the build's items are a prefix. It calls visit only if it succeeds.
func (build *remoteBuild) waitForBlock(inputs [][]byte, mayStop bool, visit spanVisitor) (traceblock.Build, error) {
	inputBytes := 0
	for _, item := range inputs {
		inputBytes += len(item)
	}
	if inputBytes < build.itemBytes || inputBytes > build.itemBytes && !mayStop {
		return traceblock.Build{}, fmt.Errorf("the batch has %d bytes of kept spans, and its planned block %d", inputBytes, build.itemBytes)
	}
	if build.finished.Wait(platform.NoTimeout); build.err != nil {
		return traceblock.Build{}, build.err
	}
	decoder := codec.NewDecoder(build.response)
	built := traceblock.Build{ItemBytes: build.itemBytes, IsPartial: build.itemBytes < inputBytes}
	built.DecodedBytes, built.Block = int(decoder.ReadVarint()), decoder.ReadBytes()
	var classes []spanClass
	var counts []int64
	for decoder.HasMore() {
		classes = append(classes, spanClass{traceblock.Reason(decoder.ReadVarint()), decoder.ReadVarint()})
		counts = append(counts, decoder.ReadVarint())
	}
	if err := decoder.Err(); err != nil {
		return traceblock.Build{}, err
	}
	for index, class := range classes {
		for range counts[index] {
			visit(class.reason, class.window)
		}
	}
	return built, nil
}

// buildNextBlock returns the planned block of batch, or else builds one here.
func (partition *Partition) buildNextBlock(batch *cursorBatch, inputs [][]byte, mayStop bool, visit spanVisitor) (traceblock.Build, error) {
	if batch.planned != nil {
		built, err := batch.planned.waitForBlock(inputs, mayStop, visit)
		if err == nil {
			return built, nil
		}
		partition.Environment.Logger.Info("building a planned block locally", "partition", partition.Partition, "error", err)
	}
	return buildBlock(inputs, mayStop, visit)
}

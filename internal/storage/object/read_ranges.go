package object

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const (
	// A call gets no further range once it has maxCallRanges or maxCallBytes. Its holder reads them in sequence.
	// A search has one call per holder, so that it sends its keys once.
	maxCallRanges = 64
	maxCallBytes  = 1 << 20
	// callConcurrency lets the calls to all holders of a failed zone end together.
	callConcurrency = 64
)

// Range selects the bytes [Offset, Offset+Size) of an object.
type Range struct {
	Object       *state.Object
	Offset, Size int64
	// encodedKeys is not nil in a search, which selects the rows with those keys instead. Size then estimates its reads.
	encodedKeys []byte
	// usedBuffers, unless nil, lets a read of a local copy use scanBufferPool. It gets the buffers once that read has ended.
	usedBuffers *atomic.Pointer[chunkBuffers]
}

func (selected *Range) isSearch() bool { return selected.encodedKeys != nil }

// rangeCall reads the ranges with the given indexes from one holder.
type rangeCall struct {
	holder    *state.Worker
	indexes   []int
	totalSize int64
}

// ReadRanges is Read for many ranges, with one call per holder. After an error the result has the data of some
// ranges, and nil for the others.
func (client *Client) ReadRanges(ranges []Range) ([][]byte, error) {
	results, candidates := make([][]byte, len(ranges)), make([][]*state.Worker, len(ranges))
	view := client.environment.View.Get()
	for index, selected := range ranges {
		if selected.Object != nil && selected.Size > 0 {
			candidates[index] = listHolders(view, selected.Object)
		}
	}
	for calls := client.planCalls(ranges, candidates); len(calls) > 0; calls = client.planCalls(ranges, candidates) {
		_ = platform.RunParallel(client.environment.Scheduler, len(calls), callConcurrency, func(callIndex int) error {
			call := calls[callIndex]
			parts, err := client.readHedged(call, ranges, candidates)
			for position, data := range parts {
				results[call.indexes[position]], candidates[call.indexes[position]] = data, nil
			}
			return err
		})
	}
	// One damaged copy fails its whole call. Read also knows the bucket and the former workers, and names the failure.
	for index, selected := range ranges {
		var err error
		switch {
		case results[index] != nil:
		case selected.isSearch():
			results[index], err = client.readFromHolders(selected)
		default:
			results[index], err = client.Read(selected.Object, selected.Offset, selected.Size)
		}
		if err != nil {
			return results, err
		}
	}
	return results, nil
}

func listHolders(view *state.View, object *state.Object) (holders []*state.Worker) {
	for _, id := range object.Holders {
		if worker := view.FindWorker(id); worker != nil {
			holders = append(holders, worker)
		}
	}
	return holders
}

// planCalls removes the best holder from each range's candidates, and groups the ranges by those.
func (client *Client) planCalls(ranges []Range, candidates [][]*state.Worker) (calls []*rangeCall) {
	openCalls := map[*state.Worker]*rangeCall{}
	for index, selected := range ranges {
		if len(candidates[index]) == 0 {
			continue
		}
		holder := client.takeBestWorker(&candidates[index], selected.Object.Name, rankEqually)
		call := openCalls[holder]
		if call == nil || !selected.isSearch() && (len(call.indexes) >= maxCallRanges || call.totalSize >= maxCallBytes) {
			call = &rangeCall{holder: holder}
			openCalls[holder], calls = call, append(calls, call)
		}
		call.indexes, call.totalSize = append(call.indexes, index), call.totalSize+selected.Size
	}
	return calls
}

// readHedged returns the data of each range of call. If its holder is late, it also asks the remaining candidates.
func (client *Client) readHedged(call *rangeCall, ranges []Range, candidates [][]*state.Worker) ([][]byte, error) {
	selectBackup := func() hedge.Call[[][]byte] {
		selected, backupCandidates := call.selectRanges(ranges), make([][]*state.Worker, len(call.indexes))
		for position, index := range call.indexes {
			if backupCandidates[position] = client.listBackupWorkers(candidates[index]); len(backupCandidates[position]) == 0 {
				return nil
			}
		}
		return func(cancellation *transport.Cancellation) ([][]byte, error) {
			calls, results := client.planCalls(selected, backupCandidates), make([][]byte, len(selected))
			return results, platform.RunParallel(client.environment.Scheduler, len(calls), callConcurrency, func(callIndex int) error {
				parts, err := client.runCall(cancellation, calls[callIndex], selected)
				for position, data := range parts {
					results[calls[callIndex].indexes[position]] = data
				}
				return err
			})
		}
	}
	hedger := &client.readHedger
	if ranges[0].isSearch() {
		hedger = &client.searchHedger
	}
	return runHedged(client, hedger, call.holder, hedge.Request[[][]byte]{
		Size: call.totalSize, SelectBackup: selectBackup,
		Primary: func(cancellation *transport.Cancellation) ([][]byte, error) {
			return client.runCall(cancellation, call, ranges)
		},
	})
}

func (call *rangeCall) selectRanges(ranges []Range) []Range {
	selected := make([]Range, len(call.indexes))
	for position, index := range call.indexes {
		selected[position] = ranges[index]
	}
	return selected
}

// runCall returns the data of each range of call, or nil and an error.
func (client *Client) runCall(cancellation *transport.Cancellation, call *rangeCall, ranges []Range) ([][]byte, error) {
	readParts := client.readParts
	if ranges[0].isSearch() {
		readParts = client.searchCopies
	}
	parts, err := readParts(cancellation, call, call.selectRanges(ranges))
	if err != nil {
		client.recordFailure(call.holder, cancellation)
		return nil, err
	}
	return parts, nil
}

// readParts returns the data of each of ranges, which are those of call.
func (client *Client) readParts(cancellation *transport.Cancellation, call *rangeCall, ranges []Range) ([][]byte, error) {
	data, err := client.readCopies(cancellation, call.holder, ranges...)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != call.totalSize {
		return nil, fmt.Errorf("the response has %d bytes, expected %d", len(data), call.totalSize)
	}
	parts := make([][]byte, len(call.indexes))
	for index, selected := range ranges {
		parts[index], data = data[:selected.Size:selected.Size], data[selected.Size:]
	}
	return parts, nil
}

// readCopies returns the concatenation of ranges from one holder.
func (client *Client) readCopies(cancellation *transport.Cancellation, worker *state.Worker, ranges ...Range) ([]byte, error) {
	if len(ranges) == 1 && ranges[0].usedBuffers != nil && client.isLocal(worker) {
		return client.callLocalDisk(ranges[0].Size, func() ([]byte, error) { return client.local.readPooledCopy(ranges[0]) })
	}
	var request []byte
	var totalSize int64
	for _, selected := range ranges {
		request = codec.AppendBytes(request, []byte(selected.Object.Name))
		request = codec.AppendVarints(request, selected.Object.Size, selected.Offset, selected.Size)
		totalSize += selected.Size
	}
	return client.callHolder(cancellation, worker, transport.MethodReadObject, (*Holder).handleRead, totalSize, request)
}

// callHolder calls method, or its handler if worker is this process, with the timeout for size bytes.
func (client *Client) callHolder(
	cancellation *transport.Cancellation, worker *state.Worker, method transport.Method,
	handle func(*Holder, []byte) ([]byte, error), size int64, request []byte,
) ([]byte, error) {
	if client.isLocal(worker) {
		return client.callLocalDisk(size, func() ([]byte, error) { return handle(client.local, request) })
	}
	return client.environment.Network.CallCancelable(cancellation, worker.FormatTarget(), method, computeTimeout(size), request)
}

func (holder *Holder) handleRead(request []byte) ([]byte, error) {
	var parts [][]byte
	for len(request) > 0 {
		decoder := codec.NewDecoder(request)
		name, objectSize, offset, size := decoder.ReadBytes(), decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
		if err := decoder.Err(); err != nil {
			return nil, err
		}
		data, err := holder.readCopy(&state.Object{Name: string(name), Size: objectSize}, offset, size)
		if err != nil {
			return nil, err
		}
		parts, request = append(parts, data), decoder.ReadRemaining()
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	return bytes.Join(parts, nil), nil
}

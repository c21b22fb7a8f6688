package object

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

func listWritableWorkers(view *state.View) []*state.Worker {
	return slices.DeleteFunc(slices.Clone(view.Workers), func(worker *state.Worker) bool {
		return worker.Unreachable || worker.Draining || worker.Disk.IsFailing
	})
}

func listWorkersWithSpace(view *state.View) []*state.Worker {
	return slices.DeleteFunc(listWritableWorkers(view), func(worker *state.Worker) bool { return worker.Disk.IsFull })
}

// listPutCandidates includes full workers only if fewer than two others remain. Collectors then refuse
// spans, so the full workers receive only what has been acknowledged, down to the limits of Priority.
func listPutCandidates(view *state.View) []*state.Worker {
	if workers := listWorkersWithSpace(view); len(workers) >= copyCount {
		return workers
	}
	return listWritableWorkers(view)
}

// Placement is the result of Put.
type Placement struct {
	Holders []state.Process
	// DiskTime is the longest time that a holder needed to write its copy.
	DiskTime time.Duration
}

// newCopy is one write of Put.
type newCopy struct {
	worker *state.Worker
	// sharesHost is copyEntry.sharesHost.
	sharesHost bool
	diskTime   time.Duration
	err        error
}

// Put makes data durable on two workers, which it writes to concurrently. Another worker replaces one that fails
// or is late.
func (client *Client) Put(name string, data []byte, priority Priority) (Placement, error) {
	return client.PutForZone(name, data, priority, "")
}

// limitToZones returns the candidates in this node's zone and in readerZone, unless that would worsen the placement.
func (client *Client) limitToZones(candidates []*state.Worker, readerZone string) []*state.Worker {
	self := &client.environment.Self
	if readerZone == "" || readerZone == self.Zone {
		return candidates
	}
	usable := slices.DeleteFunc(client.listBackupWorkers(candidates), func(worker *state.Worker) bool { return computeCopyRank(worker, nil) > 0 })
	isAsRemoteAsAny := func(worker *state.Worker) bool {
		return !slices.ContainsFunc(usable, func(other *state.Worker) bool { return computeCopyRank(other, self) < computeCopyRank(worker, self) })
	}
	if !slices.ContainsFunc(usable, func(worker *state.Worker) bool { return worker.Zone == self.Zone }) ||
		!slices.ContainsFunc(usable, func(worker *state.Worker) bool { return worker.Zone == readerZone && isAsRemoteAsAny(worker) }) {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(worker *state.Worker) bool { return worker.Zone != self.Zone && worker.Zone != readerZone })
}

// PutForZone is Put, which prefers readerZone for the copy that leaves this node's zone.
func (client *Client) PutForZone(name string, data []byte, priority Priority, readerZone string) (placement Placement, failure error) {
	var written, failed []*newCopy
	for len(written) < copyCount {
		// The view may have changed during a failed write, which spares the timeouts of a whole zone.
		candidates := listPutCandidates(client.environment.View.Get())
		workerCount := len(candidates)
		candidates = slices.DeleteFunc(candidates, func(worker *state.Worker) bool {
			return slices.ContainsFunc(slices.Concat(written, failed), func(tried *newCopy) bool { return tried.worker.ID == worker.ID })
		})
		if len(written)+len(candidates) < copyCount {
			client.Discard(name, placement.Holders)
			failure = fmt.Errorf("put object %s: %d copies are required, and %d workers are available", name, copyCount, workerCount)
			for _, tried := range failed {
				failure = fmt.Errorf("%w; %s: %w", failure, tried.worker.ID, tried.err)
			}
			return Placement{}, failure
		}
		if len(failed) == 0 {
			candidates = client.limitToZones(candidates, readerZone)
		}
		copies := client.placeCopies(name, &candidates, written)
		client.writeCopies(copies, written, candidates, name, data, priority)
		for _, tried := range copies {
			if tried.err != nil {
				failed = append(failed, tried)
				continue
			}
			written, placement.Holders = append(written, tried), append(placement.Holders, tried.worker.Process)
			placement.DiskTime = max(placement.DiskTime, tried.diskTime)
		}
	}
	return placement, nil
}

// writeCopies writes copies concurrently. Once the object has one durable copy, a late write gets a backup call to one
// of candidates, and its element of copies becomes the write that succeeds first. Garbage collection deletes what the
// other may have left.
func (client *Client) writeCopies(copies, written []*newCopy, candidates []*state.Worker, name string, data []byte, priority Priority) {
	var durable atomic.Pointer[newCopy]
	if len(written) > 0 {
		durable.Store(written[0])
	}
	buildCall := func(target *newCopy) hedge.Call[*newCopy] {
		return func(cancellation *transport.Cancellation) (*newCopy, error) {
			if target.err = client.putCopy(cancellation, target, name, data, priority); target.err != nil {
				client.recordFailure(target.worker, cancellation)
			}
			return target, target.err
		}
	}
	_ = platform.RunParallel(client.environment.Scheduler, len(copies), len(copies), func(index int) (err error) {
		primary := copies[index]
		selectBackup := func() hedge.Call[*newCopy] {
			if backup := client.placeBackupCopy(name, candidates, durable.Load(), primary); backup != nil {
				return buildCall(backup)
			}
			return nil
		}
		request := hedge.Request[*newCopy]{Size: int64(len(data)), Primary: buildCall(primary), SelectBackup: selectBackup}
		if copies[index], err = runHedged(client, &client.writeHedger, primary.worker, request); err == nil {
			durable.CompareAndSwap(nil, copies[index])
			failpoint.Reach(failpoint.ObjectCopyWritten)
		}
		return nil
	})
}

// placeBackupCopy returns a replacement for late that is placed at least as well relative to durable, or nil.
// It is nil if durable is nil, because two late writes indicate an overload or a slow caller.
func (client *Client) placeBackupCopy(name string, candidates []*state.Worker, durable, late *newCopy) *newCopy {
	if durable == nil {
		return nil
	}
	other := &durable.worker.Node
	candidates = slices.DeleteFunc(client.listBackupWorkers(candidates), func(worker *state.Worker) bool {
		return client.isLocal(worker) || computeCopyRank(worker, other) > computeCopyRank(late.worker, other)
	})
	if len(candidates) == 0 {
		return nil
	}
	return client.placeCopies(name, &candidates, []*newCopy{durable})[0]
}

// computeCopyRank is computePlacementPenalty with full workers last.
func computeCopyRank(worker *state.Worker, other *state.Node) int {
	if worker.Disk.IsFull {
		return 8 + computePlacementPenalty(worker, other)
	}
	return computePlacementPenalty(worker, other)
}

// placeCopies selects the holders of the copies that written lacks, and removes them from candidates.
func (client *Client) placeCopies(name string, candidates *[]*state.Worker, written []*newCopy) (copies []*newCopy) {
	var previous *state.Node
	if len(written) > 0 {
		previous = &written[0].worker.Node
	}
	computeRank := func(worker *state.Worker) int { return computeCopyRank(worker, previous) }
	for range copyCount - len(written) {
		worker := client.takeBestPartner(candidates, name, previous, computeRank)
		copies = append(copies, &newCopy{worker: worker, sharesHost: previous != nil && worker.SharesHost(previous)})
		previous = &worker.Node
	}
	return copies
}

// putCopy sets the diskTime of target.
func (client *Client) putCopy(cancellation *transport.Cancellation, target *newCopy, name string, data []byte, priority Priority) (err error) {
	var response []byte
	if worker, size := target.worker, int64(len(data)); client.isLocal(worker) {
		response, err = client.callLocalDisk(size, func() ([]byte, error) {
			return client.local.writeNewCopy(name, data, priority, target.sharesHost)
		})
	} else {
		var flags int64
		if target.sharesHost {
			flags = 1
		}
		header := codec.AppendVarints(codec.AppendBytes(nil, []byte(name)), int64(worker.Incarnation), int64(priority), flags)
		response, err = client.environment.Network.CallCancelable(
			cancellation, worker.FormatTarget(), transport.MethodPutObject, computeTimeout(size), header, data)
	}
	decoder := codec.NewDecoder(response)
	target.diskTime = time.Duration(decoder.ReadVarint())
	return err
}

// Discard deletes the copies of an object for which no commit has been or will be sent.
func (client *Client) Discard(name string, holders []state.Process) {
	for _, holder := range holders {
		// After a failure, garbage collection deletes the copy.
		_, _ = client.environment.Network.Call(holder.FormatTarget(), transport.MethodDiscardObject, baseTimeout, []byte(name))
	}
}

package object

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/codec"
	"github.com/spanfold/spanfold/internal/failpoint"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	copyCount = 2
	// A call's timeout is baseTimeout plus its size at minBytesPerSecond.
	baseTimeout       = 3 * time.Second
	minBytesPerSecond = 4 << 20
	// A worker whose call failed is tried last for failureMemory.
	failureMemory = 10 * time.Second
)

// Priority says whether a write may use a worker's disk headroom.
type Priority int

const (
	// KeepHeadroom is for writes that bring new data to the workers and can wait.
	KeepHeadroom Priority = iota
	// UseHeadroom is for writes that restore redundancy or let other data be deleted.
	UseHeadroom
)

// Client writes and reads objects. It is safe for concurrent use.
type Client struct {
	environment *state.Environment
	local       *Holder // Nil unless this node is a worker.
	bucket      Bucket  // Nil without object storage.
	tables      tableCache

	mutex      sync.Mutex
	avoidUntil map[string]time.Duration // By node ID.
}

// NewClient returns a client. local is nil on a node that is not a worker.
func NewClient(environment *state.Environment, local *Holder) *Client {
	return &Client{environment: environment, local: local, tables: tableCache{MaxBytes: maxTableCacheBytes}, avoidUntil: map[string]time.Duration{}}
}

func computeTimeout(size int64) time.Duration {
	return baseTimeout + time.Duration(size)*time.Second/minBytesPerSecond
}

func (client *Client) isLocal(worker *state.Worker) bool {
	return client.local != nil && worker.Process == client.environment.Self.Process
}

func (client *Client) recordFailure(worker *state.Worker) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.avoidUntil[worker.ID] = client.environment.Scheduler.Uptime() + failureMemory
}

// takeBestWorker removes and returns the candidate to try next for the object name. Its criteria
// are, in order: no recent failure, few failure domains shared with other (which may be nil), no
// network transfer, and a hash that spreads the objects.
func (client *Client) takeBestWorker(candidates *[]*state.Worker, name string, other *state.Worker) *state.Worker {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	computePenalty := func(worker *state.Worker) (penalty int) {
		if worker.Unreachable || client.environment.Scheduler.Uptime() < client.avoidUntil[worker.ID] {
			penalty += 8
		}
		if other != nil {
			penalty += 2 * worker.CountSharedDomains(&other.Node)
		}
		if !client.isLocal(worker) {
			penalty++
		}
		return penalty
	}
	best := slices.MinFunc(*candidates, func(left, right *state.Worker) int {
		return cmp.Or(cmp.Compare(computePenalty(left), computePenalty(right)), compareByHash(name, left, right))
	})
	*candidates = slices.DeleteFunc(*candidates, func(worker *state.Worker) bool { return worker == best })
	return best
}

func compareByHash(name string, left, right *state.Worker) int {
	return cmp.Compare(xxh3.HashString(name+left.ID), xxh3.HashString(name+right.ID))
}

func listWritableWorkers(view *state.View) []*state.Worker {
	return slices.DeleteFunc(slices.Clone(view.Workers), func(worker *state.Worker) bool { return worker.Unreachable || worker.Draining })
}

// Put makes data durable on two workers, and returns them.
func (client *Client) Put(name string, data []byte, priority Priority) ([]state.Process, error) {
	candidates := listWritableWorkers(client.environment.View.Get())
	failure := fmt.Errorf("put object %s: %d copies are required, and %d workers are available", name, copyCount, len(candidates))
	var holders []state.Process
	var previous *state.Worker
	for len(holders) < copyCount {
		if len(holders)+len(candidates) < copyCount {
			client.Discard(name, holders)
			return nil, failure
		}
		worker := client.takeBestWorker(&candidates, name, previous)
		if err := client.putCopy(worker, name, data, priority); err != nil {
			client.recordFailure(worker)
			failure = fmt.Errorf("%w; %s: %w", failure, worker.ID, err)
			continue
		}
		failpoint.Reach(failpoint.ObjectCopyWritten)
		holders, previous = append(holders, worker.Process), worker
	}
	return holders, nil
}

// callLocalDisk gives operation the timeout of a remote call, so a stalled disk does not stall this worker's tasks.
func (client *Client) callLocalDisk(size int64, operation func() ([]byte, error)) ([]byte, error) {
	var data []byte
	var err error
	finished := client.environment.Scheduler.NewEvent()
	client.environment.Scheduler.Go(func() {
		data, err = operation()
		finished.Set()
	})
	if timeout := computeTimeout(size); !finished.Wait(timeout) {
		return nil, fmt.Errorf("the disk has not answered within %s", timeout)
	}
	return data, err
}

func (client *Client) putCopy(worker *state.Worker, name string, data []byte, priority Priority) error {
	if client.isLocal(worker) {
		_, err := client.callLocalDisk(int64(len(data)), func() ([]byte, error) { return nil, client.local.writeCopy(name, data, priority) })
		return err
	}
	header := codec.AppendVarints(codec.AppendBytes(nil, []byte(name)), int64(worker.Incarnation), int64(priority))
	_, err := client.environment.Network.Call(worker.Address, transport.MethodPutObject, computeTimeout(int64(len(data))), header, data)
	return err
}

// Discard deletes the copies of an object for which no commit has been or will be sent.
func (client *Client) Discard(name string, holders []state.Process) {
	for _, holder := range holders {
		// After a failure, garbage collection deletes the copy.
		_, _ = client.environment.Network.Call(holder.Address, transport.MethodDiscardObject, baseTimeout, []byte(name))
	}
}

// Read returns the bytes [offset, offset+size) of an object, from a holder or the bucket, if their checksums match.
func (client *Client) Read(object *state.Object, offset, size int64) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	if object == nil {
		return nil, errors.New("read object: a committed record names an object that is not in the catalog")
	}
	if object.IsUploaded() {
		return client.readUploaded(object, offset, size)
	}
	candidates := slices.DeleteFunc(slices.Clone(client.environment.View.Get().Workers), func(worker *state.Worker) bool {
		return !slices.Contains(object.Holders, worker.ID)
	})
	failure := fmt.Errorf("no copy of object %s is readable on %v", object.Name, object.Holders)
	for len(candidates) > 0 {
		worker := client.takeBestWorker(&candidates, object.Name, nil)
		data, err := client.readCopy(worker, object, offset, size)
		if err == nil {
			return data, nil
		}
		client.recordFailure(worker)
		failure = fmt.Errorf("%w; %s: %s", failure, worker.ID, err.Error()) // A wrapped io.EOF would read as the end of a table.
	}
	return nil, failure
}

func (client *Client) readCopy(worker *state.Worker, object *state.Object, offset, size int64) ([]byte, error) {
	if client.isLocal(worker) {
		return client.callLocalDisk(size, func() ([]byte, error) { return client.local.readCopy(object, offset, size) })
	}
	request := codec.AppendVarints(codec.AppendBytes(nil, []byte(object.Name)), object.Size, offset, size)
	return client.environment.Network.Call(worker.Address, transport.MethodReadObject, computeTimeout(size), request)
}

package object

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const (
	copyCount = 2
	// A call's timeout is baseTimeout plus its size at minBytesPerSecond.
	baseTimeout       = 3 * time.Second
	minBytesPerSecond = 4 << 20
	// A worker whose call failed is tried last for failureMemory.
	failureMemory = 10 * time.Second
)

// Client writes and reads objects. It is safe for concurrent use.
type Client struct {
	environment *state.Environment
	local       *Holder // May be nil.
	bucket      Bucket  // Nil without object storage.
	tables      tableCache
	// writerID is random, and 0 until this process has named an object of compact.
	writerID atomic.Uint32
	// avoidsBucketUntil is an uptime; see bucketFailureMemory.
	avoidsBucketUntil                     atomic.Int64
	readHedger, writeHedger, searchHedger hedge.Hedger

	mutex      sync.Mutex
	avoidUntil map[string]time.Duration // By node ID.
}

// NewClient returns a client. With a nil local, all reads and writes are calls to other nodes.
func NewClient(environment *state.Environment, local *Holder) *Client {
	return &Client{environment: environment, local: local, tables: tableCache{MaxBytes: maxTableCacheBytes}, avoidUntil: map[string]time.Duration{}}
}

// GenerateName returns the name of a new object. That of a trace block or an object of compact identifies this process.
func (client *Client) GenerateName(collection state.Collection, guard state.Guard) string {
	random := client.environment.Scheduler.GenerateRandom()
	name := state.FormatObjectName(collection, guard, random)
	_, isCompacted := state.ParseCompactionRevision(name)
	if !isCompacted && !strings.HasPrefix(name, string(state.CollectionBlocks)+".") {
		return name
	}
	client.writerID.CompareAndSwap(0, uint32(random)|1)
	return state.AppendWriterID(name, client.writerID.Load())
}

func computeTimeout(size int64) time.Duration {
	return baseTimeout + time.Duration(size)*time.Second/minBytesPerSecond
}

func (client *Client) isLocal(worker *state.Worker) bool {
	return client.local != nil && worker.Process == client.environment.Self.Process
}

// recordFailure ignores a call that failed because of its cancellation, which may be nil.
func (client *Client) recordFailure(worker *state.Worker, cancellation *transport.Cancellation) {
	if cancellation.GetCause() != nil {
		return
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.avoidUntil[worker.ID] = client.environment.Scheduler.Uptime() + failureMemory
}

// computePlacementPenalty ranks worker as the holder of a new copy. Its criteria are, in order: another host than
// that of other (which may be nil), another zone, and a disk that is not nearly full. The result is 0 to 7.
func computePlacementPenalty(worker *state.Worker, other *state.Node) (penalty int) {
	if other != nil {
		penalty = 2 * worker.CountSharedDomains(other)
		if worker.SharesHost(other) {
			penalty += 2
		}
	}
	if worker.Disk.IsNearlyFull {
		penalty++
	}
	return penalty
}

// hasFailed reports whether worker is unusable, or a call to it has failed within failureMemory.
func (client *Client) hasFailed(worker *state.Worker) bool {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.environment.Scheduler.Uptime() < client.avoidUntil[worker.ID] || worker.Unreachable || worker.Disk.IsFailing
}

// isSlow reports whether the coordinator or a backup call of this client has found worker slow.
func (client *Client) isSlow(worker *state.Worker) bool {
	now := client.environment.Scheduler.Uptime()
	return worker.IsSlow || client.readHedger.IsSlow(worker.ID, now) || client.writeHedger.IsSlow(worker.ID, now) ||
		client.searchHedger.IsSlow(worker.ID, now)
}

// listBackupWorkers returns the candidates that may receive a backup call.
func (client *Client) listBackupWorkers(candidates []*state.Worker) []*state.Worker {
	return slices.DeleteFunc(slices.Clone(candidates), func(worker *state.Worker) bool {
		return client.hasFailed(worker) || client.isSlow(worker)
	})
}

// runHedged runs a request whose primary call goes to worker. A call to the local disk gets no backup call: it cannot
// be canceled, and its duration is not comparable.
func runHedged[Result any](client *Client, hedger *hedge.Hedger, worker *state.Worker, request hedge.Request[Result]) (Result, error) {
	if client.isLocal(worker) {
		return request.Primary(nil)
	}
	request.Node = worker.ID
	return request.Run(client.environment.Scheduler, hedger)
}

func rankEqually(*state.Worker) int { return 0 }

// takeBestWorker removes and returns the candidate to try next for the object name. A hash spreads the objects over
// listBestWorkers.
func (client *Client) takeBestWorker(
	candidates *[]*state.Worker, name string, computeRank func(*state.Worker) int,
) *state.Worker {
	return removeWorker(candidates, selectByHash(name, client.listBestWorkers(*candidates, computeRank)))
}

// listBestWorkers has these criteria, in order: no recent failure, a low rank (from 0 to 15), not slow, no network
// transfer, and no transfer between zones.
func (client *Client) listBestWorkers(candidates []*state.Worker, computeRank func(*state.Worker) int) []*state.Worker {
	return selectLowest(candidates, func(worker *state.Worker) int {
		penalty := 8 * computeRank(worker)
		if client.hasFailed(worker) {
			penalty += 128
		}
		if client.isSlow(worker) {
			penalty += 4
		}
		if !client.isLocal(worker) {
			penalty++
		}
		if worker.Zone != client.environment.Self.Zone {
			penalty++
		}
		return penalty
	})
}

func compareByHash(name string, left, right *state.Worker) int {
	return cmp.Compare(xxh3.HashString(name+left.ID), xxh3.HashString(name+right.ID))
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

// Read returns the bytes [offset, offset+size) of an object, from a holder or the bucket, if their checksums match.
func (client *Client) Read(object *state.Object, offset, size int64) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	if object == nil {
		return nil, errors.New("read object: a committed record names an object that is not in the catalog")
	}
	if object.IsUploaded() {
		return client.readWithFallback(object, offset, size)
	}
	return client.readFromHolders(Range{Object: object, Offset: offset, Size: size})
}

// readFromHolders also tries the holders that are no longer workers.
func (client *Client) readFromHolders(selected Range) ([]byte, error) {
	view, object := client.environment.View.Get(), selected.Object
	failure := fmt.Errorf("no copy of object %s is readable on %v", object.Name, object.Holders)
	data, failure := client.readAnyCopy(listHolders(view, object), selected, failure)
	if failure == nil {
		return data, nil
	}
	formerWorkers, err := client.listFormerWorkers(view, object)
	return client.readAnyCopy(formerWorkers, selected, errors.Join(failure, err))
}

// listFormerWorkers returns the holders of object that are registered, but are not workers in view.
func (client *Client) listFormerWorkers(view *state.View, object *state.Object) ([]*state.Worker, error) {
	var holders []*state.Worker
	for _, id := range object.Holders {
		if view.FindWorker(id) != nil {
			continue
		}
		nodes, err := state.ReadRecords[state.Node](client.environment.Meta, state.KindNode.FormatName(id).Range())
		if err != nil {
			return nil, err
		}
		for _, node := range nodes {
			holders = append(holders, &state.Worker{Node: *node})
		}
	}
	return holders, nil
}

// readAnyCopy tries each of candidates, which it overwrites. If all fail, it returns failure with their errors.
func (client *Client) readAnyCopy(candidates []*state.Worker, selected Range, failure error) ([]byte, error) {
	for len(candidates) > 0 {
		worker := client.takeBestWorker(&candidates, selected.Object.Name, rankEqually)
		call := &rangeCall{holder: worker, indexes: []int{0}, totalSize: selected.Size}
		parts, err := client.readHedged(call, []Range{selected}, [][]*state.Worker{candidates})
		if err == nil {
			return parts[0], nil
		}
		failure = fmt.Errorf("%w; %s: %s", failure, worker.ID, err.Error()) // A wrapped io.EOF would read as the end of a table.
	}
	return nil, failure
}

func (client *Client) readCopy(worker *state.Worker, object *state.Object, offset, size int64) ([]byte, error) {
	return client.readCopies(nil, worker, Range{Object: object, Offset: offset, Size: size})
}

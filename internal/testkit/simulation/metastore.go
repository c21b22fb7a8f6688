package simulation

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

const (
	// MetaAddress is the metadata store's address in a Link.
	MetaAddress = "meta"
	metaTimeout = 2 * time.Second
	// historyRevisionCount stands for meta.HistoryDuration.
	historyRevisionCount = 2000
)

// MetaStore is a linearizable store behind the network. Lost and delayed messages make commits
// uncertain: a commit that timed out may have been applied, or may be applied later.
type MetaStore struct {
	// OutageCount counts the faults that currently deprive the store of its quorum.
	OutageCount int

	entries  []meta.Entry // By key.
	revision meta.Revision
	// undoLog holds, for each of the newest revisions, the entries that it replaced. An absent key has no Value.
	undoLog [][]meta.Entry
	// changeLog holds the entries that the revisions of undoLog wrote.
	changeLog [][]meta.Entry
	// waitingWatches are called at the next commit.
	waitingWatches []func()
}

func (store *MetaStore) findKey(key string) (index int, found bool) {
	return slices.BinarySearchFunc(store.entries, key, func(entry meta.Entry, key string) int { return strings.Compare(entry.Key, key) })
}

// Read implements meta.Store without a network.
func (store *MetaStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	var entries []meta.Entry
	for _, keys := range ranges {
		start, found := store.findKey(keys.Start)
		if end, _ := store.findKey(keys.End); keys.End != "" {
			entries = append(entries, store.entries[start:end]...)
		} else if found {
			entries = append(entries, store.entries[start])
		}
	}
	return entries, store.revision, nil
}

// ReadAt implements meta.Store without a network.
func (store *MetaStore) ReadAt(revision meta.Revision, ranges ...meta.Range) ([]meta.Entry, error) {
	undoCount := int(store.revision - revision)
	if undoCount > len(store.undoLog) {
		return nil, fmt.Errorf("revision %d is compacted at revision %d", revision, store.revision)
	}
	current, _, _ := store.Read(ranges...)
	slices.SortFunc(current, func(left, right meta.Entry) int { return strings.Compare(left.Key, right.Key) })
	earlier := MetaStore{entries: slices.CompactFunc(current, func(left, right meta.Entry) bool { return left.Key == right.Key })}
	for _, replaced := range slices.Backward(slices.Concat(store.undoLog[len(store.undoLog)-undoCount:]...)) {
		earlier.replaceEntry(replaced)
	}
	entries, _, err := earlier.Read(ranges...)
	return entries, err
}

// replaceEntry deletes the key if entry has no Value. It returns the previous entry.
func (store *MetaStore) replaceEntry(entry meta.Entry) meta.Entry {
	previous := meta.Entry{Key: entry.Key}
	index, found := store.findKey(entry.Key)
	if found {
		previous = store.entries[index]
		store.entries = slices.Delete(store.entries, index, index+1)
	}
	if entry.Value != nil {
		store.entries = slices.Insert(store.entries, index, entry)
	}
	return previous
}

// CountKeys implements meta.Store without a network.
func (store *MetaStore) CountKeys(keys meta.Range) (int, error) {
	entries, _, err := store.Read(keys)
	return len(entries), err
}

// Commit implements meta.Store without a network.
func (store *MetaStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if len(conditions) > meta.MaxTransactionConditions || len(writes) > meta.MaxTransactionWrites {
		panic(fmt.Sprintf("transaction has %d conditions and %d writes, expected at most %d and %d", len(conditions), len(writes), meta.MaxTransactionConditions, meta.MaxTransactionWrites))
	}
	for index, write := range writes {
		if slices.ContainsFunc(writes[:index], func(other meta.Write) bool {
			return other.Key == write.Key && (other.Value != nil || write.Value != nil)
		}) {
			panic(fmt.Sprintf("transaction writes key %q twice, which etcd refuses", write.Key))
		}
	}
	for _, condition := range conditions {
		if index, found := store.findKey(condition.Key); found != (condition.Revision != 0) || (found && store.entries[index].Revision != condition.Revision) {
			return 0, meta.ErrConflict
		}
	}
	store.revision++
	replaced, changes := make([]meta.Entry, len(writes)), make([]meta.Entry, len(writes))
	for index, write := range writes {
		changes[index] = meta.Entry{Key: write.Key, Value: write.Value, Revision: store.revision}
		replaced[index] = store.replaceEntry(changes[index])
	}
	store.undoLog = append(store.undoLog[max(len(store.undoLog)-historyRevisionCount, 0):], replaced)
	store.changeLog = append(store.changeLog[len(store.changeLog)+1-len(store.undoLog):], changes)
	store.notifyWatches()
	return store.revision, nil
}

type metaClient struct {
	store    *MetaStore
	endpoint *Endpoint
}

// Connect returns the store as the process of endpoint sees it.
func (store *MetaStore) Connect(endpoint *Endpoint) meta.Store {
	return metaClient{store: store, endpoint: endpoint}
}

type metaResponse struct {
	entries  []meta.Entry
	revision meta.Revision
	err      error
}

func (client metaClient) readStore(operation func() metaResponse) metaResponse {
	return client.callStore(MetaRead, 0, metaTimeout, operation)
}

// sendResponse counts the bytes of entries under name, and calls deliver unless the message is lost.
func (client metaClient) sendResponse(name string, entries []meta.Entry, deliver func()) {
	network, link, byteCount := client.endpoint.network, Link{From: MetaAddress, To: client.endpoint.address}, sumEntryBytes(entries)
	network.countTraffic(name, 0, byteCount)
	network.sendMessage(link, false, func() { network.transferBytes(link, byteCount, deliver) })
}

func (client metaClient) callStore(name string, requestByteCount int, timeout time.Duration, operation func() metaResponse) metaResponse {
	endpoint := client.endpoint
	endpoint.process.checkAlive()
	endpoint.network.countTraffic(name, 1, requestByteCount)
	endpoint.process.chargeMessage(requestByteCount)
	var response metaResponse
	answered := endpoint.process.NewEvent()
	endpoint.network.sendMessage(Link{From: endpoint.address, To: MetaAddress}, false, func() {
		if client.store.OutageCount == 0 {
			response = operation()
			client.sendResponse(name, response.entries, answered.Set)
		}
	})
	if !answered.Wait(timeout) {
		return metaResponse{err: fmt.Errorf("call the metadata store: %w", os.ErrDeadlineExceeded)}
	}
	endpoint.process.chargeResponse(sumEntryBytes(response.entries))
	return response
}

func (client metaClient) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	response := client.readStore(func() (result metaResponse) {
		result.entries, result.revision, result.err = client.store.Read(ranges...)
		return result
	})
	return response.entries, response.revision, response.err
}

func (client metaClient) ReadAt(revision meta.Revision, ranges ...meta.Range) ([]meta.Entry, error) {
	response := client.readStore(func() (result metaResponse) {
		result.entries, result.err = client.store.ReadAt(revision, ranges...)
		return result
	})
	return response.entries, response.err
}

func (client metaClient) CountKeys(keys meta.Range) (int, error) {
	var keyCount int
	response := client.readStore(func() (result metaResponse) {
		keyCount, result.err = client.store.CountKeys(keys)
		return result
	})
	if response.err != nil {
		return 0, response.err
	}
	return keyCount, nil
}

func (client metaClient) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	client.endpoint.process.countOperation()
	defer client.endpoint.process.countOperation()
	response := client.callStore(MetaCommit, sumWriteBytes(writes), metaTimeout, func() (result metaResponse) {
		result.revision, result.err = client.store.Commit(conditions, writes)
		return result
	})
	return response.revision, response.err
}

// CaptureLog returns a function that discards all later writes, as "node recover" does with the log of a member
// that stopped now.
func (store *MetaStore) CaptureLog() (recoverFromLog func()) {
	entries, revision := slices.Clone(store.entries), store.revision
	return func() {
		store.entries, store.revision = slices.Clone(entries), revision+meta.LossRevisionStep
		store.DiscardHistory()
		store.notifyWatches()
	}
}

// DiscardHistory compacts all revisions but the current one.
func (store *MetaStore) DiscardHistory() { store.undoLog, store.changeLog = nil, nil }

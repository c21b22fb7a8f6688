// Package meta defines the linearizable key-value store that holds the cluster's metadata.
//
// The protocols need reads and compare-and-swap only, and use no leases. A watch replaces repeated reads.
package meta

import (
	"errors"
	"time"
)

// Revision is the store's logical clock. Each applied transaction that changes a key increments it.
type Revision int64

// Entry is one key with its value.
type Entry struct {
	Key   string
	Value []byte
	// Revision is the revision of the transaction that last wrote Key.
	Revision Revision
}

// Range selects the keys in [Start, End). An empty End selects the key Start only.
type Range struct {
	Start, End string
}

// SelectKey returns the range that holds only key.
func SelectKey(key string) Range { return Range{Start: key} }

// SelectPrefix returns the range of all keys that begin with prefix. Keys are ASCII.
func SelectPrefix(prefix string) Range { return Range{Start: prefix, End: prefix + "\x7f"} }

// Condition holds if Key was last written at Revision. Revision 0 requires that Key is absent.
type Condition struct {
	Key      string
	Revision Revision
}

// Write sets Key to Value, or deletes Key if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

const (
	// MaxTransactionWrites is the limit on the writes of one transaction, and on the ranges of one Read. It is etcd's default limit.
	MaxTransactionWrites = 128
	// MaxTransactionConditions lets each write list an object, with two conditions for each of its two holders.
	MaxTransactionConditions = 4 * MaxTransactionWrites
	// LossRevisionStep is added to the revision when the store continues from a state that may lack writes.
	// Incarnations and object names contain revisions, so those of the lost writes must not be used again.
	LossRevisionStep = 1_000_000_000
	// HistoryDuration is how long a revision stays readable after the next.
	HistoryDuration = 2 * time.Minute
)

// ErrConflict reports that a condition of a transaction did not hold, so nothing was written.
var ErrConflict = errors.New("metadata transaction conflict")

// ErrOverloaded reports that the store has refused a call because it is behind in applying transactions.
var ErrOverloaded = errors.New("the metadata store has too many requests")

// ErrTimeout reports that a call has exceeded its deadline. The store may be slow, unreachable, or without a quorum.
var ErrTimeout = errors.New("the metadata call has timed out")

// Store is safe for concurrent use. Every call returns within a few seconds, or proportionally more for a very large range.
type Store interface {
	// Read returns the entries of all ranges at one revision, which is no older than any transaction
	// that completed before the call. Entries are in the order of ranges, then in key order.
	Read(ranges ...Range) ([]Entry, Revision, error)
	// ReadAt is Read at a revision that an earlier call returned. It may fail after HistoryDuration.
	ReadAt(revision Revision, ranges ...Range) ([]Entry, error)
	// CountKeys returns the number of keys in a range, without reading their values.
	CountKeys(keys Range) (int, error)
	// Commit applies writes atomically if all conditions hold, and returns the new revision.
	// A key that is set must not occur in another write.
	// After an error other than ErrConflict, the transaction may have been applied, or may be applied later.
	Commit(conditions []Condition, writes []Write) (Revision, error)
	// Watch subscribes to the changes of keys after revision, on one member. After a failure it uses another member.
	Watch(keys Range, revision Revision) (Watch, error)
}

// ErrCompacted reports that the store no longer has the changes that a watch needs.
var ErrCompacted = errors.New("the metadata history is compacted")

// Watch is an ordered stream of changes from one member. It is unusable after any error.
// One goroutine may call Receive while another calls the other methods.
type Watch interface {
	// Receive blocks until the store has a newer revision, and returns all changes up to it, in revision order.
	// A deleted key has a nil Value. A member that is cut off stays silent, which only ReadRevision detects.
	Receive() ([]Entry, Revision, error)
	// ReadRevision returns a revision that is no older than any transaction that completed before the call, and asks
	// the member to let Receive reach it. It also verifies the member's cluster, so it must precede the first Receive.
	ReadRevision() (Revision, error)
	// Close makes Receive fail.
	Close()
}

// ProbeTimeout is how long Watch and ReadRevision wait for their member.
const ProbeTimeout = 1500 * time.Millisecond

// HasLostWrites reports whether the store was restored between two linearizable reads with these revisions.
func HasLostWrites(previous, current Revision) bool {
	// LossRevisionStep is added to the old state's revision, which is below previous by the number of lost writes.
	return previous != 0 && (current < previous || current-previous >= LossRevisionStep/2)
}

// MemberPortCount is the number of consecutive ports that an embedded etcd member uses.
const MemberPortCount = 3

// Contains reports whether the range selects key.
func (keys Range) Contains(key string) bool {
	return key == keys.Start || key > keys.Start && key < keys.End
}

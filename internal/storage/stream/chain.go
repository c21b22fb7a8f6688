package stream

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// MaxChainBytes bounds the distance from the start of a chain to the start of its last record.
const MaxChainBytes = 8 << 20

var errChainEnded = errors.New("the record's chain has ended")

// Chain is a sequence of records of which each can only be decoded after all earlier ones. The zero value is a chain
// without records. See the package's comment for the invariants.
type Chain struct {
	// ID and Start are the stream and position of the first record. They are constant once that is enqueued.
	ID    state.StreamID
	Start int64

	isStarted bool
	isEnded   atomic.Bool
}

// IsEnded reports whether the chain takes no more records.
func (chain *Chain) IsEnded() bool { return chain.isEnded.Load() }

// ChainedRecord is the next record of a chain.
type ChainedRecord struct {
	Chain     *Chain
	Payload   []byte
	SpanCount int
	// HandleEnqueue is called once, before any wait. The chain's next record may be appended from then on.
	// Without isEnqueued, no stream has Payload, and the chain has ended.
	HandleEnqueue func(isEnqueued bool)
	// EncodeStandalone returns the same spans in a payload that depends on no other.
	EncodeStandalone func() []byte
}

// AppendToChain is Append for a record of a chain. Any stream but the chain's gets the standalone payload.
func (appender *Appender) AppendToChain(record ChainedRecord, lowestWindow int64) error {
	attempt := appender.beginAppend(record.SpanCount, lowestWindow)
	var enqueued *batch
	writers, checksum := appender.listWriters(), crc32.Checksum(record.Payload, codec.CRCTable)
	if len(writers) > 0 && len(record.Payload) <= maxRecordBytes {
		// The standalone payload gets the same error, unless that is specific to the chain or the stream.
		enqueued, _ = writers[0].enqueue(record.Payload, checksum, lowestWindow, record.Chain)
	}
	if enqueued == nil {
		record.Chain.isEnded.Store(true)
	}
	record.HandleEnqueue(enqueued != nil)
	if enqueued != nil {
		if isDurable, err := attempt.waitUntilDurable(writers[0], enqueued, len(record.Payload)); isDurable || err != nil {
			return err
		}
	}
	return attempt.appendPayload(record.EncodeStandalone())
}

// extendChain reports whether the next record may belong to chain. It needs the writer's mutex.
func (writer *writer) extendChain(chain *Chain) bool {
	if chain.IsEnded() {
		return false
	}
	if !chain.isStarted {
		chain.ID, chain.Start, chain.isStarted, writer.chain = writer.stream.ID, writer.enqueuedPosition, true, chain
	}
	return writer.chain == chain && writer.enqueuedPosition-chain.Start <= MaxChainBytes
}

// endChainAt reports whether the writer has enqueued exactly the records before position. No later record then
// depends on those.
func (writer *writer) endChainAt(position int64) bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.enqueuedPosition != position {
		return false
	}
	if writer.chain != nil {
		writer.chain.isEnded.Store(true)
	}
	return true
}

// ReleaseIdleChains lets the replicas free the last chain of each stream that is reduced up to its end. Only the
// owner can know that no further record will extend it.
func (appender *Appender) ReleaseIdleChains() error {
	for _, writer := range appender.listWriters() {
		status := writer.local.getStatus()
		if status.retainedPosition == status.reducedPosition || !writer.endChainAt(status.reducedPosition) {
			continue
		}
		if err := appender.clearRetainedBytes(writer.stream.ID, status.reducedPosition); err != nil {
			return fmt.Errorf("release the last records of stream %d: %w", writer.stream.ID, err)
		}
	}
	return nil
}

func (appender *Appender) clearRetainedBytes(id state.StreamID, reducedPosition int64) error {
	name := state.KindStream.FormatName(id)
	snapshot, err := appender.environment.NewReader().Read(state.CoordinatorRecord.Range(), name.Range())
	if err != nil {
		return err
	}
	// A salvage recognizes its streams by their revisions.
	stream := snapshot.FindStream(id)
	if stream == nil || stream.RetainedBytes == 0 || stream.ReducedPosition != reducedPosition || snapshot.MayLackWritesAfter(stream.Revision) {
		return nil
	}
	stream.RetainedBytes = 0
	_, err = task.Begin(appender.environment, appender.store.objects, name, stream.Revision).CommitStream(stream)
	return err
}

package task

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// Consumer is a partition of a step that consumes outputs: store or merge.
type Consumer struct {
	Environment   *state.Environment
	Objects       *object.Client
	Step          state.Kind
	Partition     int
	MaxInputBytes int64

	committedRevision meta.Revision
	// waitingSince is the uptime since which outputs have been available, or 0.
	waitingSince time.Duration
	// inputs holds the partition's part of unconsumed outputs, by object name.
	inputs           map[string][]byte
	nextPrefetchTime time.Duration
}

// Batch is one commit of a consumer.
type Batch struct {
	*Attempt
	consumer *Consumer
	// isComplete is true if Outputs holds all offered outputs.
	isComplete bool
	Outputs    []*state.Output
	Items      []Item
	// Own holds the objects that the consumer's earlier commits left in its own collection.
	Own []*state.Object
}

// Offer is the input that the previous step has made available.
type Offer struct {
	Watermark state.Watermark
	Progress  state.Progress
	// Outputs holds the unconsumed outputs, including all of those that Watermark and Progress cover.
	Outputs []*state.Output
	// IsUrgent makes a commit due without new input. IsProgressUrgent makes one due if Progress is new.
	IsUrgent, IsProgressUrgent bool
	// OwnCollection selects Batch.Own.
	OwnCollection state.Collection
}

// isOutdated reports whether snapshot lacks the consumer's latest commit.
func (consumer *Consumer) isOutdated(snapshot *state.Snapshot) bool {
	return snapshot.Cursors.GetConsumer(consumer.Step, consumer.Partition).Revision < consumer.committedRevision
}

// isDue batches outputs until the watermark advances, or a lagging stream has held it back for a flush interval.
func (consumer *Consumer) isDue(snapshot *state.Snapshot, offer Offer) bool {
	cursor, now := snapshot.Cursors.GetConsumer(consumer.Step, consumer.Partition), consumer.Environment.Scheduler.Uptime()
	if consumer.isOutdated(snapshot) {
		return false
	}
	if len(offer.Outputs) == 0 {
		consumer.waitingSince = 0
	} else if consumer.waitingSince == 0 {
		consumer.waitingSince = now
	}
	hasUrgentProgress := offer.IsProgressUrgent && offer.Progress.Cut > cursor.GetProgress().Cut
	hasWaited := consumer.waitingSince != 0 && now-consumer.waitingSince >= snapshot.Settings.FlushInterval
	return offer.IsUrgent || offer.Watermark.Cut > cursor.Cut || hasUrgentProgress || hasWaited
}

// BeginBatch reads the longest prefix of the offered outputs that fits MaxInputBytes. If no commit is due, it only prefetches them, and returns nil.
// cursor is a copy of the partition's cursor in snapshot, which it moves past those outputs.
func (consumer *Consumer) BeginBatch(snapshot *state.Snapshot, cursor *state.ConsumerCursor, offer Offer) (*Batch, error) {
	if !consumer.isDue(snapshot, offer) {
		if !consumer.isOutdated(snapshot) {
			consumer.prefetchInputs(snapshot, offer.Outputs)
		}
		return nil, nil
	}
	environment := consumer.Environment
	cursor.Counts = cursor.Counts.CloneFrom(snapshot.FindSealedBoundary())
	ranges := consumer.listRanges(snapshot, offer.Outputs)
	for _, output := range offer.Outputs[:len(ranges)] {
		cursor.Consume(output)
	}
	cursor.Responsive = new(cursor.GetProgress())
	if len(ranges) == len(offer.Outputs) {
		advanceCursor(cursor, offer)
	}
	batch := &Batch{
		Attempt:  Begin(environment, consumer.Objects, consumer.Step.FormatName(consumer.Partition), cursor.Revision),
		consumer: consumer, isComplete: len(ranges) == len(offer.Outputs), Outputs: offer.Outputs[:len(ranges)],
	}
	// The collection changes only with the cursor, so a list from a later revision fails the commit.
	var err error
	endWait := environment.StartWait(steptime.Step(consumer.Step), steptime.Metadata)
	batch.Own, err = state.ReadRecords[state.Object](environment.Meta, offer.OwnCollection.SelectPartition(consumer.Partition).Range())
	if endWait(); err != nil {
		return nil, err
	}
	return batch, batch.readItems(ranges)
}

// advanceCursor records that all offered outputs are consumed. An offer can be older than the cursor: its progress
// falls back when a cut's record is deleted.
func advanceCursor(cursor *state.ConsumerCursor, offer Offer) {
	if offer.Watermark.Cut > cursor.Cut {
		cursor.Watermark = offer.Watermark
	}
	if offer.Progress.Cut > cursor.Responsive.Cut {
		cursor.Responsive = &offer.Progress
	}
}

func (batch *Batch) readItems(ranges []object.Range) error {
	encoded, err := batch.consumer.fetchInputs(ranges)
	if err != nil {
		return err
	}
	for index, data := range encoded {
		err := ScanItems(data, func(_ int64, item Item) error {
			batch.Items = append(batch.Items, item)
			return nil
		})
		if err != nil {
			return fmt.Errorf("decode object %s: %w", ranges[index].Object.Name, err)
		}
	}
	return nil
}

// CommitCursor commits the batch with the cursor whose common part BeginBatch has moved.
func (batch *Batch) CommitCursor(cursor any) error {
	revision, err := batch.Commit(cursor)
	if err == nil {
		batch.consumer.committedRevision = revision
		batch.consumer.ReleaseInputs()
		if batch.isComplete {
			batch.consumer.waitingSince = 0
		}
	}
	return err
}

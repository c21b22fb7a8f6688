package task

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const readConcurrency = 8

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

// isDue batches outputs until the watermark advances, or a lagging stream has held it back for a flush interval.
func (consumer *Consumer) isDue(snapshot *state.Snapshot, offer Offer) bool {
	cursor, now := snapshot.Cursors.GetConsumer(consumer.Step, consumer.Partition), consumer.Environment.Scheduler.Uptime()
	if cursor.Revision < consumer.committedRevision {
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

// BeginBatch reads the longest prefix of the offered outputs that fits MaxInputBytes. It returns nil if no commit is due.
// cursor is a copy of the partition's cursor in snapshot, which it moves past those outputs.
func (consumer *Consumer) BeginBatch(snapshot *state.Snapshot, cursor *state.ConsumerCursor, offer Offer) (*Batch, error) {
	if !consumer.isDue(snapshot, offer) {
		return nil, nil
	}
	environment := consumer.Environment
	cursor.Counts = cursor.Counts.CloneFrom(snapshot.FindSealedBoundary())
	var sections []state.Section
	var totalBytes int64
	for _, output := range offer.Outputs {
		offsets := output.MergeOffsets[consumer.Partition:]
		if consumer.Step == state.KindStore {
			offsets = output.StoreOffsets[consumer.Partition:]
		}
		sections = append(sections, state.Section{Offset: offsets[0], Size: offsets[1] - offsets[0]})
		cursor.Consume(output)
		if totalBytes += offsets[1] - offsets[0]; totalBytes >= consumer.MaxInputBytes {
			break
		}
	}
	cursor.Responsive = new(cursor.GetProgress())
	if len(sections) == len(offer.Outputs) {
		advanceCursor(cursor, offer)
	}
	batch := &Batch{
		Attempt:  Begin(environment, consumer.Objects, consumer.Step.FormatName(consumer.Partition), cursor.Revision),
		consumer: consumer, isComplete: len(sections) == len(offer.Outputs), Outputs: offer.Outputs[:len(sections)],
	}
	// The collection changes only with the cursor, so a list from a later revision fails the commit.
	var err error
	endWait := environment.StartWait(steptime.Step(consumer.Step), steptime.Metadata)
	batch.Own, err = state.ReadRecords[state.Object](environment.Meta, offer.OwnCollection.SelectPartition(consumer.Partition).Range())
	if endWait(); err != nil {
		return nil, err
	}
	defer environment.StartWait(steptime.Step(consumer.Step), steptime.Fetching)()
	return batch, batch.readItems(snapshot, sections)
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

func (batch *Batch) readItems(snapshot *state.Snapshot, sections []state.Section) error {
	encoded := make([][]byte, len(sections))
	err := platform.RunParallel(batch.environment.Scheduler, len(sections), readConcurrency, func(index int) (err error) {
		encoded[index], err = batch.objects.Read(snapshot.FindObject(batch.Outputs[index].Object), sections[index].Offset, sections[index].Size)
		return err
	})
	if err != nil {
		return err
	}
	for index, data := range encoded {
		err := ScanItems(data, func(_ int64, item Item) error {
			batch.Items = append(batch.Items, item)
			return nil
		})
		if err != nil {
			return fmt.Errorf("decode object %s: %w", batch.Outputs[index].Object, err)
		}
	}
	return nil
}

// CommitCursor commits the batch with the cursor whose common part BeginBatch has moved.
func (batch *Batch) CommitCursor(cursor any) error {
	revision, err := batch.Commit(cursor)
	if err == nil {
		batch.consumer.committedRevision = revision
		if batch.isComplete {
			batch.consumer.waitingSince = 0
		}
	}
	return err
}

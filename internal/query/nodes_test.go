package query

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/discard"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestRemoveNodeDiscardsMoreStreamsThanOneTransactionHolds(t *testing.T) {
	store := &simulation.MetaStore{}
	lost := state.Node{Process: state.Process{ID: "lost"}}
	records := map[state.RecordName]any{state.CoordinatorRecord: state.Coordinator{Unreachable: []string{lost.ID}}, lost.Guard().Record: lost}
	for id := range state.StreamID(meta.MaxTransactionWrites) {
		records[state.KindStream.FormatName(id)] = state.Stream{ID: id, Peer: lost.Process, Unrecoverable: true}
	}
	for name, record := range records {
		if _, err := store.Commit(nil, []meta.Write{{Key: name.Key(), Value: state.Encode(record)}}); err != nil {
			t.Fatal(err)
		}
	}
	environment := &state.Environment{Meta: store, Scheduler: platform.NewSystemScheduler(), Settings: state.Settings{PartitionCount: 1, Window: time.Minute}}
	service := NewService(environment, 0)
	service.isStarted.Store(true)
	if err := service.RemoveNode(t.Context(), lost.ID, api.RemoveRequest{DiskLost: true, AcceptDataLoss: true}); err != nil {
		t.Fatal(err)
	}
	actual, err := environment.NewReader().ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if len(actual.Nodes) != 0 || len(actual.Losses) != 1 || actual.Losses[0].End != state.OpenEnd {
		t.Fatalf("%d nodes and the losses %s remain, expected one open loss", len(actual.Nodes), state.Encode(actual.Losses))
	}
	if err := discard.Advance(environment, actual); err != nil {
		t.Fatal(err)
	}
	if streamCount, err := store.CountKeys(state.KindStream.Range()); err != nil || streamCount != 0 {
		t.Errorf("%d streams remain with error %v, expected none", streamCount, err)
	}
}

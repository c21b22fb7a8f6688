package query

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestIncrementalReadEqualsFullRead(t *testing.T) {
	store, random := &simulation.MetaStore{}, rand.New(rand.NewPCG(1, 1))
	reader, restoreStore := state.NewReader(store, state.Settings{}), store.CaptureLog()
	for step := range int64(500) {
		stream := state.Stream{ID: state.StreamID(random.IntN(8)), ReducedPosition: step}
		write := meta.Write{Key: state.KindStream.FormatName(stream.ID).Key(), Value: state.Encode(stream)}
		switch random.IntN(10) {
		case 0:
			write.Value = nil
		case 1:
			restoreStore()
			restoreStore = store.CaptureLog()
		case 2:
			restoreStore = store.CaptureLog()
		}
		_, err := store.Commit(nil, []meta.Write{write})
		otlptest.CheckNoError(t, err)
		expected, err := state.NewReader(store, state.Settings{}).ReadAll()
		otlptest.CheckNoError(t, err)
		if actual, err := reader.ReadAllIncrementally(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("step=%d: the snapshot is %+v with error %v, expected %+v", step, actual, err, expected)
		}
	}
}

func TestIncrementalReadDetectsRollback(t *testing.T) {
	store := &simulation.MetaStore{}
	reader := state.NewReader(meta.DetectRollback(store, func(error) {}), state.Settings{})
	_, err := store.Commit(nil, nil)
	otlptest.CheckNoError(t, err)
	_, err = reader.ReadAllIncrementally()
	otlptest.CheckNoError(t, err)
	store.CaptureLog()()
	if _, err := reader.ReadAllIncrementally(); !errors.Is(err, meta.ErrRolledBack) {
		t.Errorf("the read returned %v, expected %v", err, meta.ErrRolledBack)
	}
}

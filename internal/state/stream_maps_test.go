package state

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestStreamMapsSurviveEncoding(t *testing.T) {
	if fieldCount := reflect.TypeFor[ReducerAssignment]().NumField(); fieldCount != 6 {
		t.Errorf("ReducerAssignment has %d fields, and StreamReducers packs 6", fieldCount)
	}
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func() time.Duration { return time.Duration(random.Uint64()) }
	for _, count := range []int{1, minPackedStreams - 1, minPackedStreams, 1000} {
		expected := Coordinator{Latest: Cut{Positions: StreamPositions{}}, LateStreams: StreamDurations{}, Reducers: StreamReducers{}}
		for index := range count {
			id := StreamID(random.Int64())
			expected.Latest.Positions[id], expected.LateStreams[id] = random.Int64(), drawDuration()
			expected.Reducers[id] = ReducerAssignment{
				NodeID: fmt.Sprint(index)[1:], AssignedAt: drawDuration(), SlowMoveCount: index, Lag: drawDuration(), Stall: drawDuration(),
				StallRevision: meta.Revision(random.Int64()),
			}
		}
		if actual, err := Decode[Coordinator](meta.Entry{Value: Encode(expected)}); err != nil || !reflect.DeepEqual(*actual, expected) {
			t.Errorf("the decoded record of %d streams differs from the encoded one, error=%v", count, err)
		}
	}
}

func TestTruncatedStreamMapIsRefused(t *testing.T) {
	if _, err := Decode[Cut](meta.Entry{Value: []byte(`{"positions":"BAIC"}`)}); err == nil {
		t.Error("Decode accepts a map with count=2 and one entry, expected an error")
	}
}

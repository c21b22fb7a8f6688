package decide

import (
	"math/rand/v2"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
)

func TestTraceIndexEqualsMap(t *testing.T) {
	random, loaded, expected := rand.New(rand.NewPCG(1, 1)), newMemory(&state.DecideCursor{}), map[otlp.TraceID]uint32{}
	for step := range 200_000 {
		id := otlp.TraceID{byte(random.Uint32()), byte(random.IntN(1 + step/20_000))}
		index, exists := loaded.findTrace(id)
		if expectedIndex, isExpected := expected[id]; exists != isExpected || exists && index != expectedIndex {
			t.Fatalf("step %d: findTrace returned %d and %t, expected %d and %t", step, index, exists, expectedIndex, isExpected)
		}
		if exists && random.IntN(3) == 0 {
			loaded.freeTrace(index)
			delete(expected, id)
		} else {
			expected[id] = loaded.allocateTrace(id)
		}
	}
}

package aggregate

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// storedExemplar is an Exemplar in 32 bytes without a pointer, so the garbage collector does not scan it.
type storedExemplar struct {
	traceID otlp.TraceID
	// bits is an int64, a float64, or with isWide an index in exemplarStore.wideValues.
	bits                     uint64
	isFloat, isWide, isError bool
}

// exemplarStore holds the exemplars of a table.
type exemplarStore struct {
	exemplars  []storedExemplar
	wideValues []traceql.Number
}

func (store *exemplarStore) setExemplar(index uint32, exemplar *Exemplar) {
	value := &exemplar.Value
	bits := uint64(value.Int)
	if value.Wide != nil {
		bits = uint64(pushElement(&store.wideValues, *value))
	} else if value.IsFloat {
		bits = math.Float64bits(value.Float)
	}
	store.exemplars[index] = storedExemplar{
		traceID: exemplar.TraceID, bits: bits, isFloat: value.IsFloat, isWide: value.Wide != nil, isError: exemplar.IsError,
	}
}

func (store *exemplarStore) getExemplar(index uint32) Exemplar {
	stored := &store.exemplars[index]
	value := traceql.Number{Int: int64(stored.bits)}
	if stored.isWide {
		value = store.wideValues[stored.bits]
	} else if stored.isFloat {
		value = makeFloat(math.Float64frombits(stored.bits))
	}
	return Exemplar{TraceID: stored.traceID, Value: value, IsError: stored.isError}
}

func (store *exemplarStore) measureSize() int {
	return measureBytes(store.exemplars) + measureBytes(store.wideValues)
}

func (store *exemplarStore) reset() {
	*store = exemplarStore{exemplars: recycleBuffer(store.exemplars)}
}

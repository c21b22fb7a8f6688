package state

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
)

// A map by stream with at least minPackedStreams entries is stored as a base64 string of varints. Every worker receives
// these maps at each tick, and as JSON objects those of 3,000 collectors approach etcd's limit for a transaction.
const minPackedStreams = 128

// StreamPositions holds a position by stream.
type StreamPositions map[StreamID]int64

// StreamDurations holds a duration by stream.
type StreamDurations map[StreamID]time.Duration

// StreamReducers holds a ReducerAssignment by stream.
type StreamReducers map[StreamID]ReducerAssignment

// marshalStreamMap packs the entries in the order of their IDs. appendValue also gets the previous value.
func marshalStreamMap[Value any](values map[StreamID]Value, appendValue func(packed []byte, value, previous Value) []byte) ([]byte, error) {
	if len(values) < minPackedStreams {
		return json.Marshal(values)
	}
	packed := codec.AppendVarints(nil, int64(len(values)))
	var previousID StreamID
	var previous Value
	for _, id := range slices.Sorted(maps.Keys(values)) {
		value := values[id]
		packed = appendValue(codec.AppendVarints(packed, int64(id-previousID)), value, previous)
		previousID, previous = id, value
	}
	return json.Marshal(packed)
}

func unmarshalStreamMap[Value any](
	data []byte, readValue func(decoder *codec.Decoder, previous Value) Value,
) (values map[StreamID]Value, _ error) {
	if len(data) == 0 || data[0] != '"' {
		err := json.Unmarshal(data, &values)
		return values, err
	}
	var packed []byte
	if err := json.Unmarshal(data, &packed); err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(packed)
	count := decoder.ReadVarint()
	values = make(map[StreamID]Value, min(max(count, 0), int64(len(packed))))
	var id StreamID
	var value Value
	for ; count > 0 && decoder.Err() == nil; count-- {
		id += StreamID(decoder.ReadVarint())
		value = readValue(&decoder, value)
		values[id] = value
	}
	return values, decoder.Err()
}

func appendDifference[Integer ~int64](packed []byte, value, previous Integer) []byte {
	return codec.AppendVarints(packed, int64(value-previous))
}

func readDifference[Integer ~int64](decoder *codec.Decoder, previous Integer) Integer {
	return previous + Integer(decoder.ReadVarint())
}

// MarshalJSON implements json.Marshaler.
func (positions StreamPositions) MarshalJSON() ([]byte, error) {
	return marshalStreamMap(positions, appendDifference[int64])
}

// UnmarshalJSON implements json.Unmarshaler.
func (positions *StreamPositions) UnmarshalJSON(data []byte) (err error) {
	*positions, err = unmarshalStreamMap(data, readDifference[int64])
	return err
}

// MarshalJSON implements json.Marshaler.
func (durations StreamDurations) MarshalJSON() ([]byte, error) {
	return marshalStreamMap(durations, appendDifference[time.Duration])
}

// UnmarshalJSON implements json.Unmarshaler.
func (durations *StreamDurations) UnmarshalJSON(data []byte) (err error) {
	*durations, err = unmarshalStreamMap(data, readDifference[time.Duration])
	return err
}

// MarshalJSON implements json.Marshaler.
func (reducers StreamReducers) MarshalJSON() ([]byte, error) {
	return marshalStreamMap(reducers, func(packed []byte, value, previous ReducerAssignment) []byte {
		return codec.AppendVarints(codec.AppendBytes(packed, []byte(value.NodeID)),
			int64(value.AssignedAt-previous.AssignedAt), int64(value.SlowMoveCount), int64(value.Lag-previous.Lag),
			int64(value.Stall-previous.Stall), int64(value.StallRevision-previous.StallRevision))
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (reducers *StreamReducers) UnmarshalJSON(data []byte) (err error) {
	*reducers, err = unmarshalStreamMap(data, func(decoder *codec.Decoder, previous ReducerAssignment) ReducerAssignment {
		return ReducerAssignment{
			NodeID: string(decoder.ReadBytes()), AssignedAt: readDifference(decoder, previous.AssignedAt),
			SlowMoveCount: int(decoder.ReadVarint()), Lag: readDifference(decoder, previous.Lag),
			Stall: readDifference(decoder, previous.Stall), StallRevision: readDifference[meta.Revision](decoder, previous.StallRevision),
		}
	})
	return err
}

package object

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// singleObjectNetwork answers each read of one range from data.
type singleObjectNetwork struct {
	fixedNetwork
	data      []byte
	readCount int
}

func (network *singleObjectNetwork) CallCancelable(
	_ *transport.Cancellation, _ string, _ transport.Method, _ time.Duration, parts ...[]byte,
) ([]byte, error) {
	decoder := codec.NewDecoder(parts[0])
	_, _, offset, size := decoder.ReadBytes(), decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
	network.readCount++
	return network.data[offset : offset+size], nil
}

func TestSmallSectionsShareOneRead(t *testing.T) {
	network := &singleObjectNetwork{}
	var sections []state.Section
	var values [][]byte
	for index, size := range []int{10, 20, 30, 2 * maxPreloadBytes, maxPreloadBytes * 2 / 3, maxPreloadBytes * 2 / 3, 10} {
		value, writer := make([]byte, size), sortedtable.NewWriter(sortedtable.Options{})
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		writer.Add([]byte("key"), value)
		table := writer.Finish()
		network.data = append(network.data, "header"...)
		sections = append(sections, state.Section{Offset: int64(len(network.data)), Size: int64(len(table))})
		network.data, values = append(network.data, table...), append(values, value)
	}
	environment := &state.Environment{Scheduler: platform.NewSystemScheduler(), Network: network}
	environment.View.Update(&state.View{Workers: []*state.Worker{{Node: state.Node{Process: state.Process{ID: "holder"}}}}})
	tables, err := NewClient(environment, nil).OpenTablesForScan(&state.Object{Holders: []string{"holder"}}, sections)
	if err != nil || len(tables) != len(sections) || network.readCount != 4 {
		t.Fatalf("opened %d tables with %d reads and the error %v, expected %d with 4", len(tables), network.readCount, err, len(sections))
	}
	for index, table := range tables {
		if rows := table.Scan(nil, nil); !rows.Next() || !bytes.Equal(rows.Value(), values[index]) {
			t.Errorf("table %d lacks its value of %d bytes: %v", index, len(values[index]), rows.Err())
		}
	}
}

package stream

import (
	"bytes"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// connectMetaStore gives node a new metadata store that holds writes.
func (node *testNode) connectMetaStore(writes ...meta.Write) {
	node.environment.Settings.PartitionCount = 1
	node.environment.Meta = new(simulation.MetaStore).Connect(node.environment.Network.(*simulation.Endpoint))
	mustSucceed(node.environment.Meta.Commit(nil, writes))
}

func buildStreamWrite(stream *state.Stream) meta.Write {
	return meta.Write{Key: state.KindStream.FormatName(stream.ID).Key(), Value: state.Encode(stream)}
}

func TestReaderCallsReplicaAtItsCurrentAddress(t *testing.T) {
	runNodes(t, 2, func(nodes []*testNode) {
		caller, peer := nodes[0], nodes[1]
		peer.environment.Self.Process = state.Process{ID: "peer", Address: peer.address}
		mustSucceed(0, peer.commitRecords(0, 1))
		caller.connectMetaStore(
			meta.Write{Key: state.KindNode.FormatName("peer").Key(), Value: state.Encode(peer.environment.Self)},
			buildStreamWrite(&state.Stream{
				ID: 1, State: state.StreamFinalized, FinalPosition: testRecordBytes,
				Owner: state.Process{ID: "owner", Address: "unreachable"}, Peer: state.Process{ID: "peer", Address: "previous"},
			}))
		actual, err := caller.NewReader().Read(Range{ID: 1, End: testRecordBytes})
		if err != nil || !bytes.Equal(actual.data, encodeTestRecord(1, 0)) {
			t.Errorf("Read returned %d bytes and the error %v, expected the record of %d bytes", len(actual.data), err, testRecordBytes)
		}
	})
}

package digest

import (
	"fmt"
	"maps"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
	"github.com/spanfold/spanfold/internal/transport/hedge"
)

const (
	// MinRelayedPartitionCount is the number of partitions from which the calls that a relay saves cost more than
	// copying the digests once more.
	MinRelayedPartitionCount = 12
	// A range with more bytes of records than both of these limits is worth a call of its own from each partition.
	maxRelayedBytes, maxRelayedBytesPerPartition = 8 << 20, 192 << 10
)

// Group is the ranges that one call to a relay fetches.
type Group struct {
	Ranges []stream.Range
	// relay is a call target. It is "" for a group of one range that must be fetched directly.
	relay string
	// alternates holds, for each range, the relay of the stream's other replica, or "".
	alternates []string
}

// SelectRanges returns the group of remaining, which holds a suffix of some of group's ranges, in their order.
func (group *Group) SelectRanges(remaining []stream.Range) *Group {
	selected := &Group{Ranges: remaining, relay: group.relay}
	for index, positions := range group.Ranges {
		if count := len(selected.alternates); count < len(remaining) && remaining[count].ID == positions.ID {
			selected.alternates = append(selected.alternates, group.alternates[index])
		}
	}
	return selected
}

// GroupByRelay divides ranges among the relays of their preferred sources, except those for which isDirect holds.
func (server *Server) GroupByRelay(snapshot *state.Snapshot, ranges []stream.Range, isDirect func(state.StreamID) bool) (groups []*Group) {
	var combiners map[string]string
	if server.environment.GetLayout().CountPartitions() >= MinRelayedPartitionCount {
		combiners = snapshot.AssignCombiners()
	}
	maxBytes := max(maxRelayedBytes, maxRelayedBytesPerPartition*int64(len(snapshot.Coordinator.Assignments)))
	groupsByRelay := map[string]*Group{}
	for _, positions := range ranges {
		var relay, alternate string
		if len(combiners) > 0 && positions.End-positions.Start <= maxBytes && !isDirect(positions.ID) {
			relay, alternate = server.selectRelays(snapshot, snapshot.FindStream(positions.ID), combiners)
		}
		addToGroup(&groups, groupsByRelay, positions, relay, alternate)
	}
	return groups
}

func addToGroup(groups *[]*Group, groupsByRelay map[string]*Group, positions stream.Range, relay, alternate string) {
	group := groupsByRelay[relay]
	if group == nil || relay == "" {
		group = &Group{relay: relay}
		*groups, groupsByRelay[relay] = append(*groups, group), group
	}
	group.Ranges, group.alternates = append(group.Ranges, positions), append(group.alternates, alternate)
}

// selectRelays returns the relays of a stream's replicas, in the order of ListSources, except that a slow one is last.
func (server *Server) selectRelays(snapshot *state.Snapshot, record *state.Stream, combiners map[string]string) (relay, alternate string) {
	if record.IsClosed() {
		return "", ""
	}
	var relays [2]string
	for index, source := range server.listSourceNodes(snapshot, record) {
		if combiner := snapshot.FindNode(combiners[source.ID]); combiner != nil {
			relays[index] = combiner.FormatTarget()
		}
	}
	if relays[0] == relays[1] {
		relays[1] = ""
	}
	if server.relayHedger.IsSlow(relays[0], server.environment.Scheduler.Uptime()) {
		return relays[1], relays[0]
	}
	return relays[0], relays[1]
}

// FetchGroup returns, for each range of group, consecutive batches that cover a prefix of it. That may be empty, and the
// caller must Fetch the rest. If the relay is late or fails, the relays of the streams' other replicas are asked.
func (server *Server) FetchGroup(group *Group, hashes state.HashRange) map[state.StreamID][]Batch {
	if group.relay == "" {
		return nil
	}
	var size int64
	for _, positions := range group.Ranges {
		size += positions.End - positions.Start
	}
	type result = map[state.StreamID][]Batch
	callAlternates := func(cancellation *transport.Cancellation) (result, error) {
		return server.callAlternates(cancellation, group, hashes), cancellation.GetCause()
	}
	batches, err := hedge.Request[result]{
		Node: group.relay, Size: size, SelectBackup: func() hedge.Call[result] { return callAlternates },
		Primary: func(cancellation *transport.Cancellation) (result, error) {
			return server.callRelay(cancellation, group, hashes)
		},
	}.Run(server.environment.Scheduler, &server.relayHedger)
	if err != nil {
		return server.callAlternates(nil, group, hashes)
	}
	return batches
}

func (server *Server) callAlternates(cancellation *transport.Cancellation, group *Group, hashes state.HashRange) map[state.StreamID][]Batch {
	var groups []*Group
	groupsByRelay := map[string]*Group{}
	for index, alternate := range group.alternates {
		if alternate != "" {
			addToGroup(&groups, groupsByRelay, group.Ranges[index], alternate, "")
		}
	}
	results := make([]map[state.StreamID][]Batch, len(groups))
	_ = platform.RunParallel(server.environment.Scheduler, len(groups), len(groups), func(index int) (err error) {
		results[index], err = server.callRelay(cancellation, groups[index], hashes)
		return err
	})
	batches := map[state.StreamID][]Batch{}
	for _, result := range results {
		maps.Copy(batches, result)
	}
	return batches
}

func (server *Server) callRelay(cancellation *transport.Cancellation, group *Group, hashes state.HashRange) (map[state.StreamID][]Batch, error) {
	request := appendHashRange(nil, hashes)
	for _, positions := range group.Ranges {
		request = positions.AppendEncoded(request)
	}
	response, err := server.environment.Network.CallCancelable(cancellation, group.relay, transport.MethodRelayDigests, fetchTimeout, request)
	if err != nil {
		return nil, err
	}
	decoder, batches := codec.NewDecoder(response), make(map[state.StreamID][]Batch, len(group.Ranges))
	for _, positions := range group.Ranges {
		if batches[positions.ID], err = decodeBatches(decoder.ReadBytes()); err != nil {
			return nil, fmt.Errorf("decode the digests of stream %d from %s: %w", positions.ID, group.relay, err)
		}
	}
	return batches, decoder.Err()
}

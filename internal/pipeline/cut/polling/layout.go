package polling

import (
	"cmp"
	"encoding/json"
	"errors"
	"hash/fnv"
	"sync"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// layout is the part of a state.View that is large and seldom changes. A node gets it only if it lacks it.
type layout struct {
	Schedule    state.Schedule  `json:"schedule"`
	Workers     []*state.Worker `json:"workers"`
	Assignments []string        `json:"assignments"`
	Unreachable []string        `json:"unreachable,omitempty"`
}

// request is a state.Poll whose view has no layout.
type request struct {
	state.Poll
	LayoutHash uint64 `json:"layout_hash"`
	// Layout is a compressed codec section, because each change of it goes to all nodes at once.
	Layout []byte `json:"layout,omitempty"`
}

// splitView returns the request that carries view.
func splitView(view state.View) request {
	encoded := state.Encode(layout{view.Schedule, view.Workers, view.Assignments, view.Unreachable})
	view.Schedule, view.Workers, view.Assignments, view.Unreachable = state.Schedule{}, nil, nil, nil
	hash := fnv.New64a()
	_, _ = hash.Write(encoded)
	return request{Poll: state.Poll{View: &view}, LayoutHash: hash.Sum64(), Layout: codec.AppendSection(nil, encoded, codec.CompressionZstd)}
}

// layoutCache holds the layout of the newest poll that a node has received.
type layoutCache struct {
	mutex    sync.Mutex
	layout   layout
	hash     uint64
	revision meta.Revision
}

func (cache *layoutCache) completeView(received request) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	view, current := received.View, cache.layout
	if view == nil || received.LayoutHash != cache.hash && received.Layout == nil {
		return errors.New("the poll lacks its view, or a layout that this node does not have")
	}
	if received.LayoutHash != cache.hash {
		current = layout{}
		decoder := codec.NewDecoder(received.Layout)
		encoded := decoder.ReadSection(new([]byte))
		if err := cmp.Or(decoder.Err(), json.Unmarshal(encoded, &current)); err != nil {
			return err
		}
	}
	if view.Revision >= cache.revision {
		cache.layout, cache.hash, cache.revision = current, received.LayoutHash, view.Revision
	}
	view.Schedule, view.Workers, view.Assignments, view.Unreachable = current.Schedule, current.Workers, current.Assignments, current.Unreachable
	return nil
}

// ServePolls passes each poll to handle, with its whole view.
func ServePolls(network transport.Network, handle func(state.Poll) (*state.Report, error)) {
	var cache layoutCache
	transport.HandleJSON(network, transport.MethodPoll, func(received request) (*state.Report, error) {
		if err := cache.completeView(received); err != nil {
			return nil, err
		}
		return handle(received.Poll)
	})
}

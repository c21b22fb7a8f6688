package digest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

// failingNetwork fails every call with err.
type failingNetwork struct {
	transport.Network
	err     error
	targets []string
}

func (network *failingNetwork) Call(target string, _ transport.Method, _ time.Duration, _ ...[]byte) ([]byte, error) {
	network.targets = append(network.targets, target)
	return nil, fmt.Errorf("call %s: %w", target, network.err)
}

func TestPartitionReadsAClosedStreamItselfOnlyIfItsServerHasFailed(t *testing.T) {
	for cause, expected := range map[error][]string{
		os.ErrDeadlineExceeded: {"server"}, syscall.ECONNREFUSED: {"server", "self"}, transport.ErrPeerDead: {"server", "self"},
	} {
		network := &failingNetwork{err: cause}
		server := &Server{environment: &state.Environment{Network: network}}
		_, err := server.Fetch([]string{"server", "self"}, false, stream.Range{End: 1}, state.HashRange{Count: 1})
		if !errors.Is(err, cause) || !slices.Equal(network.targets, expected) {
			t.Errorf("after %q, Fetch called %v and returned %v, expected calls of %v and that error", cause, network.targets, err, expected)
		}
	}
}

package roles

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// failingNetwork fails every call with err.
type failingNetwork struct {
	transport.Network
	err error
}

func (network failingNetwork) Call(string, transport.Method, time.Duration, ...[]byte) ([]byte, error) {
	return nil, network.err
}

func (failingNetwork) Handle(transport.Method, transport.Handler) {}

func newVersionedEnvironment(store meta.Store, minVersion, maxVersion state.ClusterVersion) *state.Environment {
	return &state.Environment{
		Self: state.Node{Process: state.Process{ID: "worker-0"}, Versions: state.VersionRange{Min: minVersion, Max: maxVersion}},
		Meta: store, Network: failingNetwork{err: errors.New("connection refused")}, Scheduler: platform.NewSystemScheduler(),
	}
}

func checkRefusal(t *testing.T, err error, expectedText string) {
	t.Helper()
	if !IsRegistrationRefused(err) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the registration returned %v, expected a refusal with %q", err, expectedText)
	}
}

func TestRegistrationNeedsTheActiveVersion(t *testing.T) {
	store := &simulation.MetaStore{}
	for _, environment := range []*state.Environment{newVersionedEnvironment(store, 1, 2), newVersionedEnvironment(store, 2, 3)} {
		if err := registerProcess(environment); err != nil || environment.GetActiveVersion() != 2 {
			t.Fatalf("the registration returned %v with version %d, expected the first node's newest", err, environment.GetActiveVersion())
		}
	}
	checkRefusal(t, registerProcess(newVersionedEnvironment(store, 1, 1)), "too old: it supports cluster version 1, and the active version is 2")
	checkRefusal(t, registerProcess(newVersionedEnvironment(store, 3, 4)), "too new: it supports cluster version 3 to 4, and the active version is 2")
}

// finalizingStore activates version 2 just before each commit.
type finalizingStore struct{ meta.Store }

func (store finalizingStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	if _, err := store.Store.Commit(nil, []meta.Write{state.BuildVersionWrite(2)}); err != nil {
		return 0, err
	}
	return store.Store.Commit(conditions, writes)
}

func TestRegistrationLosesAgainstConcurrentFinalization(t *testing.T) {
	store := &simulation.MetaStore{}
	if err := registerProcess(newVersionedEnvironment(store, 1, 1)); err != nil {
		t.Fatal(err)
	}
	if err := registerProcess(newVersionedEnvironment(finalizingStore{store}, 1, 1)); !errors.Is(err, meta.ErrConflict) {
		t.Errorf("the registration returned %v, expected %v", err, meta.ErrConflict)
	}
}

func TestLegacyClusterGetsTheFirstVersionOnceItHasStopped(t *testing.T) {
	store := &simulation.MetaStore{}
	_, err := store.Commit(nil, []meta.Write{
		{Key: state.SettingsRecord.Key(), Value: state.Encode(state.Settings{})},
		{Key: state.MetadataIDKey, Value: state.Encode("original")},
		{Key: state.KindNode.FormatName("collector-0").Key(), Value: state.Encode(state.Process{ID: "collector-0", Address: "host:9481"})},
	})
	if err != nil {
		t.Fatal(err)
	}
	checkRefusal(t, registerProcess(newVersionedEnvironment(store, 2, 3)), "too new")
	early, environment := newVersionedEnvironment(store, 1, 2), newVersionedEnvironment(store, 1, 2)
	early.Network = failingNetwork{err: transport.ErrLegacyPeer}
	checkRefusal(t, registerProcess(early), "node collector-0 at host:9481 runs release 0.4.0")
	if err := registerProcess(environment); err != nil || environment.GetActiveVersion() != state.FirstClusterVersion {
		t.Errorf("the registration returned %v with version %d, expected the first version", err, environment.GetActiveVersion())
	}
	stored, readErr := state.ReadRecords[string](store, meta.SelectKey(state.MetadataIDKey))
	id, err := state.GetOrCreateID(store, state.MetadataIDKey, 0)
	if err := errors.Join(readErr, err); err != nil || id != "original" || *stored[0] == id {
		t.Errorf("the metadata ID is %q with error %v, expected the original one, and another value for release 0.4.0", id, err)
	}
}

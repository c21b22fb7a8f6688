package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node"
)

const progressTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// parseConfig returns the configuration of a meta node at free ports. By default it is its own cluster.
func parseConfig(t *testing.T, flags ...string) *node.Config {
	t.Helper()
	port, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	arguments := strings.Fields(fmt.Sprintf("--roles=meta,query,worker --partitions=1 --disk-headroom-bytes=0 "+
		"--listen=127.0.0.1:%d --api-listen=127.0.0.1:%d "+
		"--meta-listen=127.0.0.1:%d --join=127.0.0.1:%[3]d", port, port+1, port+2))
	var config node.Config
	_, err = kong.Must(&config).Parse(append(append(arguments, "--data-dir="+t.TempDir()), flags...))
	requireNoError(t, err)
	return &config
}

func newLogger(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// startNode returns once the node answers status requests.
func startNode(t *testing.T, flags ...string) (*node.Config, *api.Client) {
	t.Helper()
	return startConfiguredNode(t, parseConfig(t, flags...))
}

func startConfiguredNode(t *testing.T, config *node.Config) (*node.Config, *api.Client) {
	t.Helper()
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(t.Context(), config, newLogger(t)) }()
	t.Cleanup(func() { requireNoError(t, <-stopped) })
	client := api.NewClient("http://" + config.APIListen)
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(100 * time.Millisecond) {
		if _, err := client.GetStatus(t.Context()); err == nil || time.Now().After(deadline) {
			requireNoError(t, err)
			return config, client
		}
	}
}

func TestRefusedNodeDoesNotBecomeMember(t *testing.T) {
	t.Parallel()
	first, _ := startNode(t, "--id=first", "--roles=query") // A repeated role is no port conflict.
	original := parseConfig(t, "--id=refused-duplicate")
	original.Roles, original.Join = []string{"query"}, first.Join
	startConfiguredNode(t, original)
	for flag, expected := range map[string]string{
		"--partitions=5": "settings differ", "--api-listen=" + first.APIListen: "address already in use",
		"--id=refused-duplicate": "a node with this --id is running",
	} {
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
		err := node.Run(ctx, parseConfig(t, "--id=refused", "--join="+first.MetaListen, flag), newLogger(t))
		cancel()
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("%s: the node returned %v, expected an error with %q", flag, err, expected)
		}
		roster, err := member.ReadRoster(filepath.Join(first.DataDirectory, member.DirectoryName, member.RosterFileName))
		if err != nil || strings.Contains(string(roster), "refused") {
			t.Fatalf("%s: the roster is %s with error %v, expected only the first node", flag, roster, err)
		}
	}
}

func TestMemberWithoutNodeRecordIsRemoved(t *testing.T) {
	t.Parallel()
	first, client := startNode(t, "--id=first")
	added := parseConfig(t)
	started, err := member.Listen(t.Context(), member.Options{
		NodeID: "added", Address: added.MetaListen, ListenAddress: added.MetaListen, Members: first.Join,
		Directory: added.DataDirectory, Cluster: new(clusterid.Binding), Logger: newLogger(t),
	})
	requireNoError(t, err)
	startNode(t, "--id=second", "--join="+first.MetaListen)
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	go func() {
		defer cancel()
		started.WaitUntilVoter(ctx)
	}()
	requireNoError(t, started.Run(ctx))

	requireNoError(t, client.RemoveNode(t.Context(), "added", api.RemoveRequest{}))
	roster, err := member.ReadRoster(filepath.Join(first.DataDirectory, member.DirectoryName, member.RosterFileName))
	if err != nil || !strings.Contains(string(roster), `"node_id":"added","is_removed":true`) {
		t.Errorf("the roster is %s with error %v, expected the added node to be removed", roster, err)
	}
	if err := client.RemoveNode(t.Context(), "unknown", api.RemoveRequest{}); err == nil {
		t.Error("removing an unknown node succeeded, expected an error")
	}
}

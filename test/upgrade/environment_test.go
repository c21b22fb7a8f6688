package upgrade

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const windowSeconds = 10

// nodeArguments are the settings of the fixtures.
var nodeArguments = strings.Fields(`--window=10s --lateness=100s --max-clock-skew=10s --flush-interval=2s
	--trace-memory=60s --sample-ratio=0 --partitions=2`)

// retentionArguments select 100 years, so the data of the fixtures does not expire.
var retentionArguments = strings.Fields("--trace-retention=876000h --span-retention=876000h --result-retention=876000h")

var (
	requireNoError = clustertest.RequireNoError
	waitUntil      = clustertest.Waiter{Timeout: 10 * time.Minute}.WaitUntil
)

type environment struct {
	*localcluster.Cluster
	client *api.Client
}

func startCluster(t *testing.T, options localcluster.Options) environment {
	t.Helper()
	options.CollectorCount = 1
	options.NodeArguments = slices.Concat(nodeArguments, retentionArguments, options.NodeArguments)
	cluster := clustertest.StartCluster(t, options)
	return environment{Cluster: cluster, client: api.NewClient(cluster.Description.API)}
}

// runCommand runs the cluster's executable against its API.
func (cluster environment) runCommand(t *testing.T, arguments ...string) error {
	arguments = append(arguments, "--api="+cluster.Description.API)
	executable := cluster.Description.Nodes[0].Command[0]
	output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("run %q: %w: %s", arguments, err, output)
	}
	return nil
}

func (cluster environment) waitForStatus(t *testing.T, isExpected func(api.Status) bool) (status api.Status) {
	t.Helper()
	waitUntil(t, func() (err error) {
		status, err = cluster.client.GetStatus(t.Context())
		if err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
	return status
}

// waitForStage returns once every span that is acknowledged now has passed stage, which is a key of api.Status.Cuts.
func (cluster environment) waitForStage(t *testing.T, stage string) {
	t.Helper()
	current := cluster.waitForStatus(t, func(api.Status) bool { return true })
	coveringCut := current.Cuts["cut"] + 2 // The next cut's poll may have preceded the acknowledgment.
	cluster.waitForStatus(t, func(status api.Status) bool { return status.Cuts[stage] >= coveringCut })
}

func checkFileExists(directory, pattern string) error {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err == nil && len(paths) == 0 {
		return fmt.Errorf("no file in %s matches %s", directory, pattern)
	}
	return err
}

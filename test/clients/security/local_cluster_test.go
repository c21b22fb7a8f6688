package security

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/localcluster"
)

func TestClusterCommandStartsWithAuthentication(t *testing.T) {
	t.Parallel()
	workspace := newWorkspace(t)
	basePort, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	workspace.expectOutput(t, createCredentials+fmt.Sprintf(`
spanfold cluster --data-dir data --base-port %d --collectors 1 --workers 2 --partitions 2 \
  --node-flag=--auth-file=auth.yaml --token-file operator.token &
while kill -0 $! && [ ! -e data/cluster.json ]; do sleep 0.2; done
kill $!
wait $!`, basePort), "The cluster is ready")
}

// Package localcluster runs a cluster on one machine, with one process per node.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	defaultNodeCount = 3
	startTimeout     = 5 * time.Minute
)

// Options describe a cluster.
type Options struct {
	Executable, DataDirectory string
	// The counts default to 3.
	CollectorCount, WorkerCount int
	// ZoneCount is the number of zones, to which the nodes of each role are assigned in turn. With 0 there are none.
	ZoneCount int
	// BasePort is the first port. With 0, the cluster uses the standard API and OTLP ports.
	BasePort  int
	RulesPath string
	// NodeArguments are passed to every node, and ExtraArguments to the node with the given ID.
	NodeArguments  []string
	ExtraArguments map[string][]string
	// UsesTLS enables TLS, mutual TLS and tokens. Clients then need Cluster.Credentials.
	UsesTLS bool
	// Credentials are those of Start's API requests, unless UsesTLS is set.
	Credentials security.Credentials
}

// Cluster is a running cluster.
type Cluster struct {
	Description Description
	Credentials security.Credentials

	stop     func() error
	mutex    sync.Mutex
	children map[string]*child
}

// FindNode returns the description of a node. It panics if there is none.
func (cluster *Cluster) FindNode(id string) *Node {
	for index := range cluster.Description.Nodes {
		if planned := &cluster.Description.Nodes[index]; planned.ID == id {
			return planned
		}
	}
	panic(fmt.Sprintf("the cluster has no node %q", id))
}

// Start starts all nodes. It returns, and writes cluster.json, once every collector accepts spans and holds the rules.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	options.CollectorCount, options.WorkerCount = cmp.Or(options.CollectorCount, defaultNodeCount), cmp.Or(options.WorkerCount, defaultNodeCount)
	startRules, err := readStartRules(options.RulesPath, options.DataDirectory)
	if err != nil {
		return nil, err
	}
	if options.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
		return nil, err
	}
	if options.Executable, err = filepath.Abs(options.Executable); err != nil {
		return nil, err
	}
	if _, err := platform.OpenDirectory(options.DataDirectory); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(options.DataDirectory, platform.LockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another cluster may be using: %w", options.DataDirectory, err)
	}
	credentials := options.Credentials
	if options.UsesTLS {
		var arguments []string
		if credentials, arguments, err = createCredentials(filepath.Join(options.DataDirectory, "credentials")); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
		options.NodeArguments = slices.Concat(arguments, options.NodeArguments)
	}
	cluster := &Cluster{Description: planNodes(options), Credentials: credentials, children: map[string]*child{}}
	cluster.stop = sync.OnceValue(func() error { return errors.Join(cluster.stopNodes(), lock.Close()) })
	if err := cluster.startNodes(ctx, filepath.Join(options.DataDirectory, "cluster.json"), startRules); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

// removeDescription deletes the description of an earlier start. It refuses any other file of that name.
func removeDescription(path string) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var previous Description
	err = json.Unmarshal(encoded, &previous)
	if err != nil || previous.API == "" || len(previous.Nodes) == 0 {
		return fmt.Errorf("%s does not describe a Spanfold cluster, and would be replaced: use another --data-dir", path)
	}
	return os.Remove(path)
}

func (cluster *Cluster) startNodes(ctx context.Context, descriptionPath string, startRules *startRules) error {
	if err := removeDescription(descriptionPath); err != nil {
		return err
	}
	for _, planned := range slices.Backward(cluster.Description.Nodes) {
		if err := cluster.RestartNode(planned.ID); err != nil {
			return err
		}
	}
	client := api.NewClientWithCredentials(cluster.Description.API, cluster.Credentials)
	var applied api.ApplyResponse
	checkReady := func() error { return cluster.checkReady(ctx, client, applied.RuleSet) }
	applyRules := func() (err error) {
		if startRules != nil {
			applied, err = startRules.applyFiles(ctx, client)
		}
		return err
	}
	// The nodes are checked first, so the rules never go to another cluster that has the port.
	for _, step := range []func() error{checkReady, applyRules, checkReady} {
		if err := cluster.retryWhileRunning(ctx, step); err != nil {
			return err
		}
	}
	encoded, err := json.MarshalIndent(cluster.Description, "", "  ")
	if err != nil {
		return err
	}
	return platform.ReplaceFile(descriptionPath, append(encoded, '\n'))
}

// retryWhileRunning repeats step until it succeeds, the API rejects it, or a node exits.
func (cluster *Cluster) retryWhileRunning(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(startTimeout); ; {
		time.Sleep(4 * pollInterval)
		err := step()
		for _, planned := range cluster.Description.Nodes {
			if cluster.children[planned.ID].hasExited() {
				return fmt.Errorf("%s has exited: %s", planned.ID, planned.ReadLogTail())
			}
		}
		if rejection, isAPIError := errors.AsType[*api.Error](err); err == nil || (isAPIError && rejection.StatusCode < 500) {
			return err
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the cluster is not ready: %w", err)
		}
	}
}

func (cluster *Cluster) checkReady(ctx context.Context, client *api.Client, ruleSet int64) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, planned := range cluster.Description.Nodes {
		isReady := func(actual api.Node) bool {
			return actual.ID == planned.ID && actual.PID == planned.PID && actual.Live && (planned.OTLPGRPC == "" || actual.Draining || (actual.Accepting && actual.RuleSet >= ruleSet))
		}
		if !slices.ContainsFunc(status.Nodes, isReady) {
			return fmt.Errorf("%s is not live, does not accept spans or lacks rule set %d", planned.ID, ruleSet)
		}
	}
	return nil
}

// Stop stops the collectors, then the workers, then the meta nodes. Later calls return the same result.
func (cluster *Cluster) Stop() error { return cluster.stop() }

func (cluster *Cluster) stopNodes() error {
	var failure error
	for _, lastRole := range []string{state.RoleCollector, state.RoleQuery, state.RoleMeta} {
		var group errgroup.Group
		for _, planned := range cluster.Description.Nodes {
			if planned.Roles[len(planned.Roles)-1] == lastRole {
				group.Go(func() error { return cluster.StopNode(planned.ID, syscall.SIGTERM) })
			}
		}
		failure = errors.Join(failure, group.Wait())
	}
	return failure
}

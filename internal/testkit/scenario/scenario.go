package scenario

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	windowSeconds = 5
	window        = windowSeconds * time.Second
)

// Scenario is a cluster configuration, a sequence of faults, and the assertions on their outcome.
type Scenario struct {
	Name string

	// cluster sets the collector count and any additional node arguments.
	cluster localcluster.Options
	// lateness must exceed the longest time for which clients retry a span.
	lateness time.Duration
	rules    string
	execute  func(context.Context, *environment) error
}

// List returns all scenarios.
func List() []Scenario { return []Scenario{rolloutScenario, crashScenario, cardinalityScenario} }

// Find returns the scenario with the given name.
func Find(name string) (Scenario, error) {
	var names []string
	for _, scenario := range List() {
		if scenario.Name == name {
			return scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q, expected one of %q", name, names)
}

// Options configures Scenario.Run.
type Options struct {
	Executable    string
	DataDirectory string // An existing empty directory.
	BasePort      int    // 0 selects free ports.
	Progress      *log.Logger
	// KeepRunning leaves the cluster up after a success, until the context ends.
	KeepRunning bool
}

// Run starts a cluster, executes the scenario and stops the cluster. It returns nil only if package
// verify finds no violation and the scenario's own assertions hold.
func (scenario Scenario) Run(ctx context.Context, options Options) (err error) {
	cluster, err := scenario.startCluster(ctx, options)
	if err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	run := &environment{cluster: cluster, client: api.NewClient(cluster.Description.API), history: verify.NewHistory(verify.Options{}), progress: options.Progress}
	if run.traffic, err = dialCollectors(cluster, run.history); err != nil {
		return err
	}
	if err := errors.Join(scenario.execute(ctx, run), run.traffic.closeClients()); err != nil {
		return fmt.Errorf("scenario %s: %w", scenario.Name, err)
	}
	options.Progress.Printf("PASS: scenario %s", scenario.Name)
	if options.KeepRunning {
		options.Progress.Printf("The cluster runs until you press Ctrl-C. Its API is %s", cluster.Description.API)
		<-ctx.Done()
	}
	return nil
}

func (scenario Scenario) startCluster(ctx context.Context, options Options) (_ *localcluster.Cluster, err error) {
	cluster := scenario.cluster
	cluster.Executable, cluster.DataDirectory, cluster.WorkerCount = options.Executable, options.DataDirectory, 3
	cluster.NodeArguments = slices.Concat(cluster.NodeArguments,
		[]string{"--window=" + window.String(), "--flush-interval=" + window.String(), "--lateness=" + scenario.lateness.String()})
	cluster.RulesPath = filepath.Join(options.DataDirectory, ruleFileName)
	if err := os.WriteFile(cluster.RulesPath, []byte(scenario.rules), 0o600); err != nil {
		return nil, err
	}
	if cluster.BasePort = options.BasePort; cluster.BasePort == 0 {
		if cluster.BasePort, err = localcluster.FindFreeBasePort(); err != nil {
			return nil, err
		}
	}
	options.Progress.Printf("Starting %d collectors and %d workers in %s", cluster.CollectorCount, cluster.WorkerCount, cluster.DataDirectory)
	return localcluster.Start(ctx, cluster)
}

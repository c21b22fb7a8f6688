package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/export/destination"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/state"
)

// ClusterCommand runs all nodes of a cluster on this machine.
type ClusterCommand struct {
	DataDirectory string             `help:"Directory of the cluster. An existing one is reopened." name:"data-dir" required:"" type:"path"`
	Collectors    int                `default:"3" help:"Number of collectors."`
	Workers       int                `default:"3" help:"Number of workers. All answer queries, and the first three are meta nodes."`
	BasePort      uint16             `help:"First of the consecutive ports to use. By default the API is at 9480, and the first collector at 4317 and 4318."`
	Rules         string             `help:"Rule file or directory to apply. It replaces the groups of the previous --rules, and no others." type:"path"`
	NodeFlag      []string           `help:"Flag to pass to every node, such as --node-flag=--max-backlog-bytes=1000000." sep:"none"`
	TokenFile     string             `help:"File that holds the token with which to await the nodes and apply --rules, if they have --auth-file. Without it, the token is the value of the variable SPANFOLD_TOKEN." placeholder:"FILE"`
	Export        destination.Config `embed:""`
	Settings      state.Settings     `embed:""`
}

// Run stays in the foreground until ctx ends.
func (command *ClusterCommand) Run(ctx context.Context, parsed *kong.Context) error {
	if command.Collectors < 1 || command.Workers < 2 {
		return fmt.Errorf("--collectors=%d --workers=%d: expected at least 1 collector and 2 workers", command.Collectors, command.Workers)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	credentials, err := security.ClientConfig{CAFile: localcluster.FindCAFile(command.NodeFlag), TokenFile: command.TokenFile}.LoadCredentials()
	if err != nil {
		return err
	}
	defaulted := listDefaultedSettings(parsed) // The nodes of an existing cluster adopt its values for those.
	settingFlags := slices.DeleteFunc(strings.Fields(command.Settings.FormatFlags()), func(flag string) bool {
		return slices.ContainsFunc(defaulted, func(name string) bool { return strings.HasPrefix(flag, "--"+name+"=") })
	})
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Executable: executable, DataDirectory: command.DataDirectory, CollectorCount: command.Collectors, WorkerCount: command.Workers,
		BasePort: int(command.BasePort), RulesPath: command.Rules, NodeArguments: slices.Concat(settingFlags, command.Export.FormatFlags(), command.NodeFlag),
		Credentials: credentials,
	})
	if err != nil {
		return err
	}
	first := cluster.Description.Nodes[0]
	fmt.Printf("The cluster is ready. API: %s  OTLP: grpc://%s %s  All nodes: %s/cluster.json\n", cluster.Description.API, first.OTLPGRPC, first.OTLPHTTP, command.DataDirectory)
	<-ctx.Done()
	return cluster.Stop()
}

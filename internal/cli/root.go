// Package cli defines the commands of the spanfold executable.
package cli

import (
	"context"
	"os"
	"os/signal"
	"reflect"
	"syscall"

	"github.com/alecthomas/kong"
)

type rootCommand struct {
	Config kong.ConfigFlag `help:"YAML file whose keys are flag names." placeholder:"FILE"`

	Version versionFlag `env:"-" help:"Print the version and exit."`

	Demo     DemoCommand     `cmd:"" help:"Run a local cluster with generated traffic, and check its results."`
	Cluster  ClusterCommand  `cmd:"" help:"Run a cluster on this machine, with one process per node."`
	Node     NodeCommand     `cmd:"" help:"Run, drain or remove one node."`
	Rules    RulesCommand    `cmd:"" help:"Manage rules."`
	Teams    TeamsCommand    `cmd:"" help:"Manage teams."`
	Certs    CertsCommand    `cmd:"" help:"Create certificates."`
	Tokens   TokensCommand   `cmd:"" help:"Create and revoke tokens."`
	Generate GenerateCommand `cmd:"" help:"Send the traffic of a seeded synthetic fleet."`
	Send     SendCommand     `cmd:"" help:"Replay OTLP files."`
	Query    QueryCommand    `cmd:"" help:"Show results or windows."`
	Search   SearchCommand   `cmd:"" help:"Search stored traces with TraceQL."`
	Trace    TraceCommand    `cmd:"" help:"Show a stored trace."`
	Status   StatusCommand   `cmd:"" help:"Show the cluster's progress, nodes and problems."`
	Usage    UsageCommand    `cmd:"" help:"Show what each team sends and costs."`
	Settings SettingsCommand `cmd:"" help:"Show or change the cluster-wide settings."`
	Upgrade  UpgradeCommand  `cmd:"" help:"Show or finalize a rolling upgrade."`
	Backup   BackupCommand   `cmd:"" help:"Save sealed results, traces and rules to a directory."`
	Restore  RestoreCommand  `cmd:"" help:"Load a backup into a new cluster."`
	Inspect  InspectCommand  `cmd:"" help:"Verify or dump a data directory or a backup."`
}

func newParser(ctx context.Context, root *rootCommand) *kong.Kong {
	return kong.Must(root, kong.Name("spanfold"), kong.Description("Trace ingest with exact recording rules over all spans."),
		kong.DefaultEnvars("SPANFOLD"), kong.PostBuild(addDocumentedVariables), kong.KindMapper(reflect.Int, decimalMapper),
		kong.KindMapper(reflect.Int64, decimalMapper), kong.KindMapper(reflect.Uint16, decimalMapper), kong.KindMapper(reflect.Uint64, decimalMapper),
		kong.Configuration(loadConfigFile), kong.BindTo(ctx, (*context.Context)(nil)))
}

// Main runs the command in the process's arguments, and exits if it fails.
func Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parser := newParser(ctx, &rootCommand{})
	command, err := parser.Parse(addConfigFlag(os.Args[1:]))
	parser.FatalIfErrorf(err)
	err = command.Run()
	stop()
	command.FatalIfErrorf(err)
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node"
	"github.com/spanfold/spanfold/internal/node/tuning"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/monitoring"
)

const (
	nodePollInterval = time.Second
	// recoveryTimeout is how long the remaining meta nodes get to form a quorum after a removal.
	recoveryTimeout = time.Minute
)

// NodeCommand groups the commands that act on one node.
type NodeCommand struct {
	Start  NodeRunCommand    `cmd:"" default:"withargs" help:"Run a node. This is the default." name:"run"`
	Drain  NodeDrainCommand  `cmd:"" help:"Move everything off a node, and return once nothing depends on it."`
	Remove NodeRemoveCommand `cmd:"" help:"Remove a stopped node from the cluster."`

	Recover NodeRecoverCommand `cmd:"" help:"Continue from one meta node's log after the others' were lost."`

	DiscardUploads NodeDiscardUploadsCommand `cmd:"" help:"Continue without the objects that object storage has lost."`
}

// NodeRunCommand runs one node.
type NodeRunCommand struct {
	Config node.Config          `embed:""`
	Log    monitoring.LogConfig `embed:"" prefix:"log-"`
}

// Run returns after ctx ends.
func (command *NodeRunCommand) Run(ctx context.Context) error {
	if err := tuning.SetTimerSlack(); err != nil {
		return err
	}
	go tuning.RunGovernor(ctx)
	logger := command.Log.NewLogger(os.Stderr)
	slog.SetDefault(logger) // Libraries such as net/http write to the default logger.
	command.Config.Limits.MemoryBytes = tuning.SetMemoryLimit(logger)
	command.Config.PromQL.MemoryBytes = command.Config.Limits.MemoryBytes
	err := node.Run(ctx, &command.Config, logger)
	if err != nil && command.Log.IsJSON() { // Main would print it as plain text.
		logger.Error("the node has failed", "error", err)
		os.Exit(1)
	}
	return err
}

// NodeDrainCommand drains a node.
type NodeDrainCommand struct {
	APIFlags
	ID string `arg:"" help:"ID of the node."`
}

// Run returns once nothing depends on the node.
func (command *NodeDrainCommand) Run(ctx context.Context) error {
	for client := command.newClient(); ; time.Sleep(nodePollInterval) {
		response, err := client.DrainNode(ctx, command.ID)
		if err != nil {
			return err
		}
		if len(response.Remaining) == 0 {
			fmt.Fprintf(os.Stderr, "%s is drained. Stop it, then run \"spanfold node remove %[1]s\".\n", command.ID)
			return nil
		}
		fmt.Fprintln(os.Stderr, "Remaining:", strings.Join(response.Remaining, ", "))
	}
}

// NodeRemoveCommand removes a node.
type NodeRemoveCommand struct {
	APIFlags
	ID             string   `arg:"" help:"ID of the node."`
	DiskLost       bool     `help:"The node's data is gone. The surviving copies become authoritative."`
	AcceptDataLoss bool     `help:"Discard the streams and objects that have no copy left. Their windows and the open ones stay partial for good."`
	ReplicasIntact bool     `help:"No other node's disk was rolled back. Required if a node that shares a stream with this one has crashed too."`
	Join           []string `help:"Addresses of the meta nodes. Required to remove a meta node with --disk-lost while there is no quorum."`
	TLSDirectory   string   `help:"The --tls-dir of any node, which --join needs in a cluster with TLS." name:"tls-dir" placeholder:"DIR" type:"path"`
}

// removeMember calls the meta nodes directly, which needs no quorum, and waits until the API works again.
func (command *NodeRemoveCommand) removeMember(ctx context.Context, client *api.Client) error {
	identity, err := security.LoadIdentity(command.TLSDirectory, "", slog.Default())
	if err != nil {
		return err
	}
	if err := member.Remove(ctx, identity, 0, command.Join, command.ID); err != nil {
		return err
	}
	recoveryContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := member.WaitForLeader(recoveryContext, identity, command.Join); err != nil {
		return fmt.Errorf("the metadata no longer waits for %s, but %w. Then repeat this command", command.ID, err)
	}
	for ; ; time.Sleep(nodePollInterval) {
		_, err := client.GetStatus(ctx)
		if err == nil {
			return nil
		}
		if recoveryContext.Err() != nil {
			return fmt.Errorf("the metadata has a leader: repeat this command with the --api of a running node: %w", err)
		}
	}
}

// Run removes the node's record, and its etcd member if it has one.
func (command *NodeRemoveCommand) Run(ctx context.Context) error {
	client := command.newClient()
	_, err := client.GetStatus(ctx)
	if rejection, isAPIError := errors.AsType[*api.Error](err); isAPIError && rejection.StatusCode < http.StatusInternalServerError {
		return err
	}
	if err != nil {
		if !command.DiskLost || len(command.Join) == 0 {
			return fmt.Errorf("%w (without a metadata quorum, pass --disk-lost and --join)", err)
		}
		if err := command.removeMember(ctx, client); err != nil {
			return err
		}
	}
	err = client.RemoveNode(ctx, command.ID, api.RemoveRequest{
		DiskLost: command.DiskLost, AcceptDataLoss: command.AcceptDataLoss, ReplicasIntact: command.ReplicasIntact,
	})
	// A collector that has removed itself leaves no record, so it equals an ID that never existed.
	if rejection, isAPIError := errors.AsType[*api.Error](err); isAPIError && rejection.StatusCode == http.StatusNotFound {
		fmt.Fprintf(os.Stderr, "Nothing was removed: node %q is not in the cluster.\n", command.ID)
		return nil
	}
	return err
}

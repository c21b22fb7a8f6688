package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/security"
)

// NodeRecoverCommand continues a recovery of the metadata that cannot be proved complete.
type NodeRecoverCommand struct {
	ID             string   `arg:"" help:"ID of the meta node whose log the cluster continues from."`
	AcceptDataLoss bool     `help:"Give up the writes that this log lacks. Without it, only describe each meta node's log."`
	Join           []string `help:"Addresses of the meta nodes." required:""`
	TLSDirectory   string   `help:"The --tls-dir of any node, in a cluster with TLS." name:"tls-dir" placeholder:"DIR" type:"path"`
}

// Run returns once the metadata has a leader.
func (command *NodeRecoverCommand) Run(ctx context.Context) error {
	identity, err := security.LoadIdentity(command.TLSDirectory, "", slog.Default())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	isLossAccepted, err := member.Recover(ctx, identity, command.Join, command.ID, command.AcceptDataLoss)
	if err != nil {
		return err
	}
	if isLossAccepted {
		fmt.Fprintf(os.Stderr, "The metadata continues from the log of %s. Start the other nodes.\n", command.ID)
	} else {
		fmt.Fprintln(os.Stderr, "The metadata has a leader, so nothing was changed.")
	}
	return nil
}

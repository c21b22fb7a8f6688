package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spanfold/spanfold/internal/api"
)

// NodeDiscardUploadsCommand accepts the loss of uploaded objects.
type NodeDiscardUploadsCommand struct {
	APIFlags
	AcceptDataLoss bool `help:"Discard them, which leaves their windows partial for good. Without it, only describe them."`
}

// Run fails if objects are missing and their loss is not accepted.
func (command *NodeDiscardUploadsCommand) Run(ctx context.Context) error {
	request := api.DiscardUploadsRequest{AcceptDataLoss: command.AcceptDataLoss}
	response, err := command.newClient().DiscardUploads(ctx, request)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Discarded %d objects. Object storage has all other uploads.\n", response.DiscardedCount)
	}
	return err
}

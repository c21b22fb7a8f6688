package cli

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/security"
)

// TokensCommand groups the commands that edit an auth file.
type TokensCommand struct {
	Create TokensCreateCommand `cmd:"" help:"Create a token, and add its hash to an auth file."`
	Revoke TokensRevokeCommand `cmd:"" help:"Remove a token from an auth file."`
}

// TokenArguments select one token of an auth file.
type TokenArguments struct {
	Name     string `arg:"" help:"Name of the token, which the rule history shows."`
	AuthFile string `help:"File that lists the tokens, for the nodes' --auth-file." placeholder:"FILE" required:"" type:"path"`
}

// TokensCreateCommand creates a token.
type TokensCreateCommand struct {
	TokenArguments

	Scopes     []security.Scope `help:"Permissions of the token: ingest, read, read:TEAM, rules:TEAM or admin." name:"scope" placeholder:"SCOPE" required:""`
	OutputFile string           `help:"New file to which the token is written." placeholder:"FILE" required:"" type:"path"`
}

// Run does not print the token.
func (command *TokensCreateCommand) Run() error {
	if err := security.CreateToken(command.AuthFile, command.OutputFile, security.Principal{Name: command.Name, Scopes: command.Scopes}); err != nil {
		return err
	}
	fmt.Printf("Wrote token %s to %s. Copy %s to every node.\n", command.Name, command.OutputFile, command.AuthFile)
	return nil
}

// TokensRevokeCommand revokes a token.
type TokensRevokeCommand struct {
	TokenArguments
}

// Run fails if the file has no such token.
func (command *TokensRevokeCommand) Run() error {
	if err := security.RevokeToken(command.AuthFile, command.Name); err != nil {
		return err
	}
	fmt.Printf("Removed token %s. Copy %s to every node.\n", command.Name, command.AuthFile)
	return nil
}

package cli

import (
	"fmt"
	"runtime"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/node"
)

// versionFlag prints the module version that the go command has recorded in the executable.
type versionFlag bool

// BeforeReset runs before kong requires a command.
func (versionFlag) BeforeReset(parser *kong.Kong) error {
	fmt.Fprintf(parser.Stdout, "spanfold %s %s %s/%s\n", node.GetRelease(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	parser.Exit(0)
	return nil
}

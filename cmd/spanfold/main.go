// Command spanfold runs and operates a Spanfold cluster.
package main

import "github.com/spanfold/spanfold/internal/cli"

func main() { cli.Main() }

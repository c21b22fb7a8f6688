package clustertest

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

const modulePath = "github.com/spanfold/spanfold"

// builds maps a list of build tags to the function that builds it once.
var builds sync.Map

// BuildBinary returns the path of the spanfold executable with the given build tags.
func BuildBinary(tb testing.TB, tags ...string) string {
	tb.Helper()
	tagList := strings.Join(tags, ",")
	stored, _ := builds.LoadOrStore(tagList, sync.OnceValues(func() (string, error) { return runBuild(tagList) }))
	build, _ := stored.(func() (string, error))
	executable, err := build()
	RequireNoError(tb, err)
	return executable
}

// runBuild builds under bin/test, where the Makefile has normally left a current executable.
// It omits profile-guided optimization, which would compile every dependency a second time.
func runBuild(tagList string) (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	if err != nil {
		return "", fmt.Errorf("find the source tree with `go list -m %s`: %w", modulePath, err)
	}
	root := strings.TrimSpace(string(output))
	executable := filepath.Join(root, "bin", "test", tagList, "spanfold")
	command := exec.Command("go", "-C", root, "build", "-pgo=off", "-tags", tagList, "-o", executable, "./cmd/spanfold")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build spanfold: %w\n%s", err, output)
	}
	return executable, recordSources(filepath.Join(root, "internal"))
}

// recordSources lists every directory under root. The go command records what a test lists, so a change
// of a package that only the executable imports also invalidates the test's cached result.
func recordSources(root string) error {
	return filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" { // "make lint" may be replacing it.
			return fs.SkipDir
		}
		return err
	})
}

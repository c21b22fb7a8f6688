package rules

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestReadFilesFollowsDirectoryLinks(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"..2027/common.yaml", "..2027/billing/a.yaml", "..2027/billing/a.test.yaml", "v2/b.yaml"} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	createLink := func(name, target string) {
		if err := os.Symlink(target, filepath.Join(root, name)); err != nil {
			t.Fatal(err)
		}
	}
	createLink("..data", "..2027")
	createLink("common.yaml", "..data/common.yaml")
	createLink("billing", "..data/billing")
	createLink("current", "v2")
	createLink("v2/cycle", "..")
	createLink(".lock", "missing")

	files, err := ReadFiles(root)
	var actual []string
	for _, file := range files {
		actual = append(actual, strings.TrimPrefix(file.Name, root+"/"))
	}
	if expected := []string{"common.yaml", "v2/b.yaml", "billing/a.yaml"}; !slices.Equal(actual, expected) {
		t.Errorf("the rule files are %v with error %v, expected %v", actual, err, expected)
	}
	actual, err = ListTestFiles(root)
	if expected := []string{filepath.Join(root, "billing/a.test.yaml")}; !slices.Equal(actual, expected) {
		t.Errorf("the test files are %v with error %v, expected %v", actual, err, expected)
	}
	createLink("shared", "missing")
	if _, err := ReadFiles(root); err == nil || !strings.Contains(err.Error(), filepath.Join(root, "shared")) {
		t.Errorf("the error is %v, expected one that names the broken link", err)
	}
}

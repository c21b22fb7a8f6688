package platform

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestCreateDirectorySyncsParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	var actual []string
	err := createDirectory(root+"/cluster/node/", func(path string) error {
		actual = append(actual, path)
		return SyncPath(path)
	})
	if expected := []string{root, filepath.Join(root, "cluster")}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("synced %q with error %v, expected %q", actual, err, expected)
	}
}

package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// restoreMarkerFileName exists in a backup's directory while a cluster's unfinished restore accepts only its manifest.
const restoreMarkerFileName = ".spanfold-restore"

// createRestoreMarker ignores errors, because a read-only or full directory must remain restorable.
func createRestoreMarker(directory string) {
	_ = platform.ReplaceFile(filepath.Join(directory, restoreMarkerFileName), nil)
}

// removeRestoreMarker ignores errors: checkNoRestoreMarker reports a marker that remains.
func removeRestoreMarker(directory string) {
	_ = os.Remove(filepath.Join(directory, restoreMarkerFileName))
}

func checkNoRestoreMarker(directory string) error {
	path := filepath.Join(directory, restoreMarkerFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("an unfinished restore needs the backup in %s: repeat `spanfold restore`, or delete %s if its cluster was discarded", directory, path)
}

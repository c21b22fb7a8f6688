package backup

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/s3"
)

// deleteUploadedObjects waits until some blocks and results exist only in object storage, and deletes
// them from the backup, so that the next backup has to read them from there. It returns their paths in the backup.
func deleteUploadedObjects(t *testing.T, config s3.Config, dataDirectory, backupDirectory string) (deletedPaths []string) {
	bucket, err := config.Open()
	requireNoError(t, err)
	for _, prefix := range []string{"blocks.", "results."} {
		previousCount := len(deletedPaths)
		waitUntil(t, func() error {
			keys, err := bucket.List("")
			for _, key := range keys {
				name, _, _ := object.ParseUploadedFileName(path.Base(key))
				fileName := object.FormatFileName(name)
				localCopies, err := filepath.Glob(filepath.Join(dataDirectory, "*", "objects", fileName))
				if requireNoError(t, err); strings.HasPrefix(fileName, prefix) && len(localCopies) == 0 {
					deletedPaths = append(deletedPaths, filepath.Join(backupDirectory, "objects", fileName))
				}
			}
			if len(deletedPaths) == previousCount {
				return errors.Join(err, fmt.Errorf("the bucket holds %v, expected an object with the prefix %q and no copy on a worker", keys, prefix))
			}
			return nil
		})
	}
	for _, deletedPath := range deletedPaths {
		requireNoError(t, os.RemoveAll(deletedPath))
	}
	return deletedPaths
}

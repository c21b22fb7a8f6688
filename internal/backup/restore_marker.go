package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
)

// restoreMarkerPrefix starts the name of a file that exists in a backup's directory while a cluster's unfinished
// restore may accept only its manifest. Each cluster has its own. The prefix alone is that of a cluster without an ID.
const restoreMarkerPrefix = ".spanfold-restore"

// restoreMarker is the path of one cluster's marker.
type restoreMarker string

func fetchRestoreMarker(ctx context.Context, client *api.Client, directory string) (restoreMarker, error) {
	path := filepath.Join(directory, restoreMarkerPrefix)
	target, err := client.GetRestoreTarget(ctx)
	if findStatusCode(err) == http.StatusNotFound { // The cluster runs an earlier release.
		return restoreMarker(path), nil
	}
	return restoreMarker(path + "-" + url.PathEscape(target.ClusterID)), err
}

// findStatusCode returns the HTTP status in err, or 0.
func findStatusCode(err error) int {
	if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError {
		return apiError.StatusCode
	}
	return 0
}

// beginRestore creates the marker before the reservation, which may succeed although its response is lost.
func (marker restoreMarker) beginRestore(ctx context.Context, client *api.Client, manifest []byte) (api.RestoreProgress, error) {
	_, absenceErr := os.Lstat(string(marker))
	if absenceErr != nil {
		_ = platform.ReplaceFile(string(marker), nil) // A read-only or full directory must remain restorable.
	}
	progress, err := client.BeginRestore(ctx, manifest)
	// After a refusal, an earlier command may still need its marker, as with another --discard-from.
	if code := findStatusCode(err); absenceErr != nil && (code == http.StatusBadRequest || code == http.StatusConflict) {
		_ = os.Remove(string(marker))
	} else if err != nil && absenceErr != nil {
		err = fmt.Errorf("the restore may have begun, and repeating the command continues it: %w", err)
	}
	return progress, err
}

// removeFiles ignores errors: checkNoRestoreMarker reports a marker that remains.
func (marker restoreMarker) removeFiles() {
	_ = os.Remove(string(marker))
	_ = os.Remove(filepath.Join(filepath.Dir(string(marker)), restoreMarkerPrefix)) // Of a restore begun before an upgrade.
}

func checkNoRestoreMarker(directory string) error {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), restoreMarkerPrefix) && !strings.HasSuffix(file.Name(), ".tmp") {
			return fmt.Errorf("an unfinished restore needs the backup in %s: repeat `spanfold restore`, or delete %s if its cluster was discarded",
				directory, filepath.Join(directory, file.Name()))
		}
	}
	return err
}

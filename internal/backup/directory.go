package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// MarkerFileName identifies a backup's directory that has no manifest. From the first one on, it holds the cluster ID.
const MarkerFileName = ".spanfold-backup"

// Summary describes a backup that was saved or restored.
type Summary struct {
	BackupID         string `json:"backup_id"`
	SealedBefore     int64  `json:"sealed_before"`
	StoredBefore     int64  `json:"stored_before"`
	RuleSetCount     int    `json:"rule_set_count"`
	ObjectCount      int    `json:"object_count"`
	TransferredCount int    `json:"transferred_object_count"`
	TransferredBytes int64  `json:"transferred_bytes"`
	// ExpiredObjectCount counts the restored objects that the cluster's retention deletes.
	ExpiredObjectCount int `json:"expired_object_count,omitempty"`
}

func (summary *Summary) describeManifest(manifest *Manifest) {
	summary.BackupID, summary.SealedBefore, summary.StoredBefore = manifest.ID, manifest.SealedBefore, manifest.StoredBefore
	summary.RuleSetCount, summary.ObjectCount = len(manifest.RuleSets), len(manifest.Entries)
}

func (summary *Summary) addTransfer(file []byte) {
	summary.TransferredCount++
	summary.TransferredBytes += int64(len(file))
}

// lockDirectory takes a lock of the mode unix.LOCK_SH or unix.LOCK_EX, which closing the result releases.
func lockDirectory(directory string, mode int) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), mode|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another backup or restore may be using: %w", directory, err), file.Close())
	}
	return file, nil
}

// prepareDirectory refuses a directory with other contents, because a backup deletes the objects that it does not list.
func prepareDirectory(directory string) error {
	disk, err := platform.OpenDirectory(directory)
	if err != nil {
		return err
	}
	fileNames, err := disk.List()
	if err != nil {
		return err
	}
	hasMarker := slices.Contains(fileNames, MarkerFileName)
	if len(fileNames) > 0 && !hasMarker {
		if _, _, err := readManifest(directory); err != nil {
			return fmt.Errorf("%s is neither empty nor a backup: %w", directory, err)
		}
	}
	if !hasMarker {
		if err := os.WriteFile(filepath.Join(directory, MarkerFileName), nil, 0o600); err != nil {
			return err
		}
	}
	_, err = disk.OpenSubdirectory(objectDirectoryName)
	return err
}

func readManifest(directory string) (manifest *Manifest, encoded []byte, err error) {
	path := filepath.Join(directory, ManifestFileName)
	if encoded, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	if manifest, err = DecodeManifest(encoded); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, encoded, nil
}

// readObjectFile returns the verified contents of an entry's file, including the checksums.
func readObjectFile(directory string, entry Entry) ([]byte, error) {
	path := filepath.Join(directory, entry.FormatPath())
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if _, err := object.DecodeFile(entry.Name, file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// listValidObjects omits each file that is unreadable or corrupt, so the next transfer replaces it.
func listValidObjects(ctx context.Context, directory string) ([]string, error) {
	files, err := os.ReadDir(filepath.Join(directory, objectDirectoryName))
	var names []string
	for _, file := range files {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if name, isObject := object.ParseFileName(file.Name()); isObject {
			if _, err := readObjectFile(directory, Entry{Name: name}); err == nil {
				names = append(names, name)
			}
		}
	}
	return names, err
}

// isObjectFile reports whether a backup could have written fileName, completely or in part.
func isObjectFile(fileName string) bool {
	name, hasKnownVersion := object.ParseFileName(strings.TrimSuffix(fileName, ".tmp"))
	_, hasGuard := state.ParseObjectGuard(name)
	return hasKnownVersion && hasGuard
}

func deleteUnlistedObjects(directory string, manifest *Manifest) error {
	isListed := make(map[string]bool, len(manifest.Entries))
	for _, entry := range manifest.Entries {
		isListed[entry.FormatPath()] = true
	}
	paths, err := fs.Glob(os.DirFS(directory), objectDirectoryName+"/*")
	for _, path := range paths {
		if !isListed[path] && isObjectFile(filepath.Base(path)) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, path)))
		}
	}
	return err
}

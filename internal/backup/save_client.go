package backup

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// Save makes directory a backup of the cluster's current state. It transfers only the objects that the
// directory lacks. An earlier backup in it stays valid until the new manifest replaces its own.
func Save(ctx context.Context, client *api.Client, directory string) (Summary, error) {
	if err := prepareDirectory(directory); err != nil {
		return Summary{}, err
	}
	lock, err := lockDirectory(directory, unix.LOCK_EX)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	if err := checkNoRestoreMarker(directory); err != nil {
		return Summary{}, err
	}
	previous, err := readPreviousManifest(directory)
	if err != nil {
		return Summary{}, err
	}
	request := previous.BuildUpdateRequest()
	presentNames, err := listValidObjects(ctx, directory)
	if err != nil {
		return Summary{}, err
	}
	setPresentObjects(&request, presentNames)
	var summary Summary
	err = client.StreamBackup(ctx, request, func(body io.Reader) error {
		return receiveFiles(tar.NewReader(body), directory, previous, &summary)
	})
	return summary, err
}

// readPreviousManifest returns the directory's manifest. If that is absent, the result has only the marker's ClusterID.
func readPreviousManifest(directory string) (*Manifest, error) {
	manifest, _, err := readManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		clusterID, err := os.ReadFile(filepath.Join(directory, MarkerFileName))
		return &Manifest{ClusterID: string(clusterID)}, err
	}
	if errors.Is(err, errLaterRelease) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w; delete that file to replace the backup", err)
	}
	return manifest, nil
}

func receiveFiles(archive *tar.Reader, directory string, previous *Manifest, summary *Summary) error {
	var file []byte
	for {
		header, err := archive.Next()
		if err == nil && header.Size > MaxFileBytes {
			err = fmt.Errorf("%q has %d bytes, above the limit of %d", header.Name, header.Size, MaxFileBytes)
		}
		if err == nil {
			file = slices.Grow(file[:0], int(header.Size))[:header.Size]
			_, err = io.ReadFull(archive, file)
		}
		if err == nil && header.Name == failureFileName {
			err = errors.New(string(file))
		}
		if err != nil {
			return fmt.Errorf("the transfer ended after %d objects, and repeating the command continues it: %w", summary.TransferredCount, err)
		}
		if header.Name == ManifestFileName {
			return saveManifest(directory, file, previous, summary)
		}
		name, _ := object.ParseFileName(path.Base(header.Name))
		if _, err := object.DecodeFile(name, file); err != nil {
			return fmt.Errorf("receive %q: %w", header.Name, err)
		}
		if err := platform.ReplaceFile(filepath.Join(directory, Entry{Name: name}.FormatPath()), file); err != nil {
			return err
		}
		summary.addTransfer(file)
	}
}

func saveManifest(directory string, encoded []byte, previous *Manifest, summary *Summary) error {
	manifest, err := DecodeManifest(encoded)
	if err != nil {
		return fmt.Errorf("receive %s: %w", ManifestFileName, err)
	}
	if err := checkSuccessor(previous, manifest); err != nil {
		return err
	}
	// The previous backup stays until the new one is whole.
	for _, entry := range manifest.Entries {
		if _, err := os.Stat(filepath.Join(directory, entry.FormatPath())); err != nil {
			return fmt.Errorf("the backup lacks an object, and repeating the command transfers it: %w", err)
		}
	}
	if err := platform.ReplaceFile(filepath.Join(directory, MarkerFileName), []byte(manifest.ClusterID)); err != nil {
		return err
	}
	if err := platform.ReplaceFile(filepath.Join(directory, ManifestFileName), encoded); err != nil {
		return err
	}
	summary.describeManifest(manifest)
	return deleteUnlistedObjects(directory, manifest)
}

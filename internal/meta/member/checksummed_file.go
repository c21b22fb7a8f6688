package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
)

// writeChecksummedFile atomically writes contents, and a checksum that also covers the file's name.
func writeChecksummedFile(path string, contents []byte) error {
	return platform.ReplaceFile(path, etcdstore.EncodeValue([]byte(filepath.Base(path)), contents))
}

// readChecksummedFile returns nil if the file is absent or fails its checksum.
func readChecksummedFile(path string) ([]byte, error) {
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	contents, _ := etcdstore.DecodeValue([]byte(filepath.Base(path)), stored)
	return contents, nil
}

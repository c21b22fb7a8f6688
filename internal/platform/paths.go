package platform

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SyncPath syncs a file or directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RenameDurably syncs a file or directory tree, and then gives it a new name that survives a power loss.
func RenameDurably(oldPath, newPath string) error {
	err := filepath.WalkDir(oldPath, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, SyncPath(path)) })
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(oldPath, newPath), SyncPath(filepath.Dir(newPath)))
}

// ReplaceFile sets a file's contents atomically and durably.
func ReplaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return RenameDurably(path+".tmp", path)
}

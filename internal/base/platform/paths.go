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

// createDirectory creates path and its missing ancestors, and calls syncPath for the parent of each.
// It syncs the parent of an existing path too, because the process that created it may have crashed first.
func createDirectory(path string, syncPath func(string) error) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := createDirectory(parent, syncPath); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncPath(parent)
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

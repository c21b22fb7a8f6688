package clustertest

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// WriteArchive saves directory as a .tar.zst file, without the files of a cluster that describe its machine.
func WriteArchive(tb testing.TB, archivePath, directory string) {
	tb.Helper()
	var compressed bytes.Buffer
	compressor, err := zstd.NewWriter(&compressed, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	RequireNoError(tb, err)
	archive, files := tar.NewWriter(compressor), os.DirFS(directory)
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		extension := filepath.Ext(path)
		isOmitted := filepath.Base(path) == "cluster.json" || extension == ".log" || extension == ".tmp"
		if err != nil || entry.IsDir() || isOmitted {
			return err
		}
		contents, readErr := fs.ReadFile(files, path)
		headerErr := archive.WriteHeader(&tar.Header{Name: path, Size: int64(len(contents)), Mode: 0o600})
		_, err = archive.Write(contents)
		return errors.Join(readErr, headerErr, err)
	})
	RequireNoError(tb, errors.Join(err, archive.Close(), compressor.Close()))
	RequireNoError(tb, os.WriteFile(archivePath, compressed.Bytes(), 0o600))
}

// ExtractArchive returns a temporary directory with the files that WriteArchive saved.
func ExtractArchive(tb testing.TB, archivePath string) string {
	tb.Helper()
	compressed, err := os.ReadFile(archivePath)
	RequireNoError(tb, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	RequireNoError(tb, err)
	defer decompressor.Close()
	directory, archive := tb.TempDir(), tar.NewReader(decompressor)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		RequireNoError(tb, err)
		name, err := filepath.Localize(header.Name)
		RequireNoError(tb, err)
		path, contents := filepath.Join(directory, name), make([]byte, header.Size)
		_, err = io.ReadFull(archive, contents)
		RequireNoError(tb, err)
		RequireNoError(tb, os.MkdirAll(filepath.Dir(path), 0o700))
		// etcd preallocates its log, so trailing zeros are written as a hole.
		RequireNoError(tb, os.WriteFile(path, bytes.TrimRight(contents, "\x00"), 0o600))
		RequireNoError(tb, os.Truncate(path, header.Size))
	}
}

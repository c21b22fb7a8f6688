package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	reserveFileName = "reserve"
	// reserveStepBytes is the unit in which the reserve changes.
	reserveStepBytes = 1 << 20
	// logSegmentBytes replaces etcd's 64 MB. A server allocates two segments when it starts.
	logSegmentBytes = 4 << 20
	// directoryOverheadBytes is what a new directory needs in addition to its database.
	directoryOverheadBytes = 2*logSegmentBytes + 2<<20
	// databaseSlackBytes is the sparse end of a database file. The copy that a recovery makes allocates it.
	databaseSlackBytes = 16 << 20
	// A running member keeps workingBytes free, for the next segment, a snapshot and the growth
	// of the database. For that it releases up to allowanceBytes of the reserve.
	workingBytes, allowanceBytes = 2 * logSegmentBytes, 32 << 20
	// startupBytes covers the small files that a node writes before its member runs.
	startupBytes = 256 << 10
)

func init() { wal.SegmentSizeBytes = logSegmentBytes } // etcd has no setting for it.

// reserve is a preallocated file without data, which holds disk space for etcd against every other writer.
// One part is the size of a second directory, and is released only for a rejoin, a recovery or a
// defragmentation, so a writer that takes all free space cannot drain it. The other is allowanceBytes.
type reserve struct {
	path             string
	measureFreeBytes func() (int64, error)
}

func openReserve(memberDirectory string) (reserve, error) {
	disk, err := platform.OpenDirectory(memberDirectory)
	return reserve{path: filepath.Join(memberDirectory, reserveFileName), measureFreeBytes: disk.MeasureFreeBytes}, err
}

func computeRestartBytes(databaseBytes int64) int64 {
	return (databaseBytes/reserveStepBytes+1)*reserveStepBytes + databaseSlackBytes + directoryOverheadBytes
}

// measureSpace counts only the allocated part of the file, because a copy of it may be sparse.
func (reserve reserve) measureSpace() (reservedBytes, freeBytes int64, err error) {
	var info unix.Stat_t
	if err := unix.Stat(reserve.path, &info); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, 0, fmt.Errorf("stat %s: %w", reserve.path, err)
	}
	freeBytes, err = reserve.measureFreeBytes()
	return min(info.Size, info.Blocks*512), freeBytes, err
}

// resizeFile leaves expectedFreeBytes free, as far as a reserve of minBytes to maxBytes allows.
// It does not grow the file to reach minBytes.
func (reserve reserve) resizeFile(expectedFreeBytes, minBytes, maxBytes int64) (err error) {
	reservedBytes, freeBytes, err := reserve.measureSpace()
	if err != nil {
		return err
	}
	sizeBytes := (reservedBytes + freeBytes - expectedFreeBytes) / reserveStepBytes * reserveStepBytes
	sizeBytes = min(max(sizeBytes, min(minBytes, reservedBytes)), maxBytes)
	if sizeBytes == reservedBytes {
		return nil
	}
	file, err := os.OpenFile(reserve.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if sizeBytes < reservedBytes {
		return file.Truncate(sizeBytes)
	}
	return fileutil.Preallocate(file, sizeBytes, true)
}

// maintainSize is for a running member. It keeps workingBytes free, and takes space back when there is more.
func (reserve reserve) maintainSize(databaseBytes int64) error {
	restartBytes := computeRestartBytes(databaseBytes)
	return reserve.resizeFile(workingBytes, restartBytes, restartBytes+allowanceBytes)
}

// checkSpace fails unless requiredBytes are free or reserved.
func (reserve reserve) checkSpace(requiredBytes int64) error {
	reservedBytes, freeBytes, err := reserve.measureSpace()
	if err == nil && reservedBytes+freeBytes < requiredBytes {
		return fmt.Errorf("free some space on the disk of %s: required_bytes=%d free_bytes=%d reserved_bytes=%d: %w",
			filepath.Dir(reserve.path), requiredBytes, freeBytes, reservedBytes, syscall.ENOSPC)
	}
	return err
}

// releaseBytes shrinks the reserve until requiredBytes and workingBytes are free, or it is empty.
func (reserve reserve) releaseBytes(requiredBytes int64) error {
	reservedBytes, _, err := reserve.measureSpace()
	if err != nil {
		return err
	}
	return reserve.resizeFile(requiredBytes+workingBytes, 0, reservedBytes)
}

// checkSpaceForDirectory deletes what failed attempts have left, and fails unless a new directory
// with a database of databaseBytes then fits. etcd ends the process when a write fails.
func (member *Member) checkSpaceForDirectory(databaseBytes int64) error {
	directories, err := member.inspectDirectories()
	if err != nil {
		return err
	}
	temporaryPath := filepath.Join(member.options.Directory, temporaryDirectoryName)
	if err := errors.Join(os.RemoveAll(temporaryPath), deleteLowerLogs(directories)); err != nil {
		return err
	}
	if err := openInodeReserve(member.options.Directory).releaseFiles(); err != nil {
		return err
	}
	requiredBytes := databaseBytes + directoryOverheadBytes
	if member.reserve.checkSpace(requiredBytes+workingBytes) == nil {
		return nil
	}
	trimErr := trimLogs(member.options.Directory)
	if err := member.reserve.checkSpace(requiredBytes); err != nil {
		return errors.Join(err, trimErr)
	}
	return nil
}

// trimLogs frees what stopped servers had preallocated: the next segment, which gets its
// name before its first entry, and the end of the last one if that holds only zeros.
func trimLogs(memberDirectory string) error {
	directories, err := listDirectories(memberDirectory)
	for _, directory := range directories {
		err = errors.Join(err, trimLog(datadir.ToWALDir(directory.path)))
	}
	return err
}

func trimLog(logDirectory string) error {
	for _, name := range []string{"0.tmp", "1.tmp"} {
		if err := os.RemoveAll(filepath.Join(logDirectory, name)); err != nil {
			return err
		}
	}
	summary, err := summarizeLog(logDirectory)
	if err != nil || summary.tailPath == "" {
		return err
	}
	contents, err := os.ReadFile(summary.tailPath)
	if err != nil || int64(len(bytes.TrimRight(contents, "\x00"))) > summary.tailOffset {
		return err
	}
	return os.Truncate(summary.tailPath, summary.tailOffset)
}

// WaitForSpace returns once a meta node can write its small files to dataDirectory, which the
// caller must have locked. On a full disk it releases reserved space, or else waits until ctx ends.
func WaitForSpace(ctx context.Context, dataDirectory string, logger *slog.Logger) error {
	memberDirectory, probePath := filepath.Join(dataDirectory, DirectoryName), filepath.Join(dataDirectory, "space.tmp")
	nextLogTime := time.Now().Add(time.Second)
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, retryInterval) {
		err := errors.Join(os.WriteFile(probePath, make([]byte, startupBytes), 0o600), os.RemoveAll(probePath))
		if !IsDiskFull(err) {
			return err
		}
		reserve, releaseErr := openReserve(memberDirectory)
		if releaseErr == nil {
			releaseErr = errors.Join(trimLogs(memberDirectory), reserve.releaseBytes(startupBytes),
				openInodeReserve(memberDirectory).releaseFiles())
		}
		if time.Now().After(nextLogTime) {
			logger.Warn("the node is waiting for free disk space", "error", errors.Join(err, releaseErr))
			nextLogTime = time.Now().Add(problemLogInterval)
		}
	}
	return ctx.Err()
}

// IsDiskFull reports whether err is the failure of a write for lack of space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

package member

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
)

// RosterFileName is the file in a member's directory that lists the members.
const RosterFileName = rosterFileName

// IsChecksummedFile reports whether VerifyChecksummedFile applies to the file with that name.
func IsChecksummedFile(fileName string) bool {
	return fileName == checkpointFileName || fileName == generationFileName
}

// VerifyChecksummedFile checks a file that ends with the checksum of its name and contents.
func VerifyChecksummedFile(path string) error {
	contents, err := readChecksummedFile(path)
	if contents == nil && err == nil {
		return codec.WrapCorruption(0, errors.New("the file fails its checksum"))
	}
	return err
}

// IsEtcdDirectory reports whether name is that of one generation's data directory.
func IsEtcdDirectory(name string) bool {
	_, isValid := parseDirectoryName(name)
	return isValid
}

// VerifyEtcdDirectory makes a recovery's checks on a stopped member's data directory, which compare the log, the
// database and the checkpoint. A provisional directory passes, because no member uses it again.
func VerifyEtcdDirectory(path string) error {
	directory := &logDirectory{path: path}
	directory.generation, _ = parseDirectoryName(filepath.Base(path))
	directory.inspect()
	if err := cmp.Or(directory.readErr, directory.damage); err != nil || directory.report.Index == 0 {
		return err
	}
	if err := directory.verifyDatabase(); err != nil {
		return err
	}
	// Entries that the database has not applied can be missing only if the last file has lost its preallocated size.
	// commitWholeLog also trims that file, after the member has reserved a later generation.
	info, err := os.Stat(directory.log.tailPath)
	if err != nil || info.Size() >= logSegmentBytes {
		return err
	}
	reserved, err := readReservedGeneration(filepath.Dir(path))
	if err != nil || reserved != directory.generation {
		return err
	}
	return fmt.Errorf("%w: %s has %d bytes, expected at least %d",
		errDamaged, directory.log.tailPath, info.Size(), logSegmentBytes)
}

// HasLog reports whether memberDirectory has a log with an entry, or one that is damaged or unreadable.
func HasLog(memberDirectory string) (bool, error) {
	directories, err := inspectDirectories(memberDirectory, map[string]*logDirectory{})
	return slices.ContainsFunc(directories, func(directory *logDirectory) bool {
		return directory.report.Index > 0 || directory.damage != nil || directory.readErr != nil
	}), err
}

// LogEntry identifies an entry of etcd's log.
type LogEntry struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// ReadRoster returns the verified contents of a roster's file.
func ReadRoster(path string) (json.RawMessage, error) {
	stored, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	encoded, err := etcdstore.DecodeValue([]byte(rosterFileName), stored)
	return encoded, codec.WrapCorruption(0, err)
}

// ReadSnapshotFile verifies a Raft snapshot, and returns the last entry that it covers.
func ReadSnapshotFile(path string) (LogEntry, error) {
	stored, err := snap.Read(zap.NewNop(), path)
	return LogEntry{Term: stored.GetMetadata().GetTerm(), Index: stored.GetMetadata().GetIndex()}, codec.WrapCorruption(0, err)
}

// ScanLogFile verifies one file of a stopped member's log, and calls visit for each entry.
// A torn last record, which a crash leaves and a restart removes, is reported as io.ErrUnexpectedEOF.
func ScanLogFile(path string, visit func(offset int64, entry LogEntry)) error {
	validBytes, err := scanSegment(path, func(offset int64, record *walpb.Record) error {
		if record.GetType() != wal.EntryType {
			return nil
		}
		var entry raftpb.Entry
		if err := proto.Unmarshal(record.GetData(), &entry); err != nil {
			return err
		}
		visit(offset, LogEntry{Term: entry.GetTerm(), Index: entry.GetIndex()})
		return nil
	})
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	if validBytes == 0 { // A file gets its name after its first records are synced.
		return codec.WrapCorruption(0, errors.New("the file has no valid record"))
	}
	data, readErr := os.ReadFile(path)
	if offset := findLaterWrite(data, int(validBytes)); offset >= 0 {
		return codec.WrapCorruption(validBytes,
			fmt.Errorf("the record is invalid, but a later write follows at offset %d", offset))
	}
	return cmp.Or(readErr, err)
}

// ReadDatabase verifies a stopped member's database, and returns the newest revision of each key, in key order.
// After a crash, the database lacks the last seconds of the log.
func ReadDatabase(path string) ([]meta.Entry, error) {
	newest := map[string]meta.Entry{}
	err := scanDatabase(path, func(entry meta.Entry) {
		if entry.Value == nil {
			delete(newest, entry.Key)
		} else {
			newest[entry.Key] = entry
		}
	})
	if _, hasOffset := errors.AsType[*codec.CorruptionError](err); !hasOffset && errors.Is(err, errDamaged) {
		err = codec.WrapCorruption(0, err)
	}
	delete(newest, comparisonKey)
	var entries []meta.Entry
	for _, key := range slices.Sorted(maps.Keys(newest)) {
		entries = append(entries, newest[key])
	}
	return entries, err
}

package member

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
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

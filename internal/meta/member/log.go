package member

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// errDamaged marks proof of corruption: the system returned a file's bytes, and they are invalid.
var errDamaged = errors.New("the metadata directory is damaged")

// isEnvironmentError reports whether a system call failed for another reason than a missing file.
func isEnvironmentError(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return (isSystemError && errno != syscall.ENOENT) || errors.Is(err, fileutil.ErrLocked)
}

// classifyReadError adds errDamaged to the error of a function that decodes files, unless the environment caused it.
func classifyReadError(err error) error {
	if err == nil || isEnvironmentError(err) {
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// scanSegment calls visit for each valid record of one file of a log, and returns the offset after the last.
func scanSegment(path string, visit func(offset int64, record *walpb.Record) error) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for {
		var record walpb.Record
		offset := decoder.LastOffset()
		err := decoder.Decode(&record)
		if errors.Is(err, io.EOF) && offset > 0 {
			return offset, nil
		}
		if err == nil {
			err = visit(offset, &record)
		}
		if isEnvironmentError(err) {
			return offset, err
		}
		if err != nil {
			return offset, codec.WrapCorruption(offset, err)
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
}

// logSummary describes the valid prefix of a log. etcd's own readers return nothing about a
// log with an invalid record, and hold all its entries in memory.
type logSummary struct {
	identity etcdserverpb.Metadata
	state    raftpb.HardState
	// snapshots holds all snapshot records, and start the last committed one, where a replay begins.
	snapshots  []LogEntry
	start, end LogEntry
	// lastMissingIndex is the last entry before end that has no record: its segment was purged, or a leader sent a
	// snapshot instead. A replay needs lastMissingIndex <= start.Index, which may hold only at the end of the log.
	lastMissingIndex uint64
	// membershipChanges holds the entries of that type, in log order.
	membershipChanges []*raftpb.Entry
	lastChecksum      uint32
	// transactions is in log order. hasAlarmChange is true if an entry raises or clears an alarm.
	transactions   []loggedTransaction
	hasAlarmChange bool

	// The prefix ends at tailOffset in the file tailPath. invalidPaths holds the files after that.
	tailPath     string
	tailOffset   int64
	invalidPaths []string
	// damage is nil if the prefix is the whole log, apart from a record that a crash left incomplete.
	damage error
}

func (summary *logSummary) addRecord(_ int64, record *walpb.Record) (err error) {
	switch record.GetType() {
	case wal.CrcType: // It starts a file, and holds the checksum of all records of the previous ones.
		if summary.lastChecksum != 0 {
			err = record.Validate(summary.lastChecksum)
		}
	case wal.MetadataType:
		err = proto.Unmarshal(record.GetData(), &summary.identity)
	case wal.StateType:
		err = proto.Unmarshal(record.GetData(), &summary.state)
		summary.advanceStart()
	case wal.SnapshotType:
		var snapshot walpb.Snapshot
		err = proto.Unmarshal(record.GetData(), &snapshot)
		summary.snapshots = append(summary.snapshots, LogEntry{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()})
		summary.advanceStart()
	case wal.EntryType:
		err = summary.addEntry(record.GetData())
	default:
		err = fmt.Errorf("unknown record type %d", record.GetType())
	}
	summary.lastChecksum = record.GetCrc()
	return err
}

func (summary *logSummary) advanceStart() {
	for _, snapshot := range summary.snapshots {
		if snapshot.Index <= summary.state.GetCommit() {
			summary.start = snapshot
		}
	}
	if summary.start.Index > summary.end.Index {
		summary.end = summary.start
	}
}

func (summary *logSummary) addEntry(encoded []byte) error {
	entry := new(raftpb.Entry)
	if err := proto.Unmarshal(encoded, entry); err != nil {
		return err
	}
	if entry.GetIndex() > summary.end.Index+1 {
		summary.lastMissingIndex = entry.GetIndex() - 1
	}
	// An entry replaces those of earlier leaders from its index on.
	summary.end = LogEntry{Term: entry.GetTerm(), Index: entry.GetIndex()}
	summary.membershipChanges = slices.DeleteFunc(summary.membershipChanges, func(change *raftpb.Entry) bool {
		return change.GetIndex() >= entry.GetIndex()
	})
	keptCount := sort.Search(len(summary.transactions), func(index int) bool {
		return summary.transactions[index].index >= entry.GetIndex()
	})
	summary.transactions = summary.transactions[:keptCount]
	summary.addRequest(entry)
	if entry.GetType() == raftpb.EntryConfChange {
		summary.membershipChanges = append(summary.membershipChanges, entry)
	}
	return nil
}

// summarizeLog writes nothing, so it works on a full or read-only disk. An absent log has an empty summary.
func summarizeLog(logDirectory string) (*logSummary, error) {
	names, err := fileutil.ReadDir(logDirectory, fileutil.WithExt(".wal"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	summary := new(logSummary)
	for index, name := range names {
		path := filepath.Join(logDirectory, name)
		var validBytes int64
		if summary.damage == nil {
			validBytes, err = scanSegment(path, summary.addRecord)
			err = classifyReadError(err)
			if err != nil && !errors.Is(err, errDamaged) {
				return nil, err
			}
			isTornWrite := index == len(names)-1 && validBytes > 0 && errors.Is(err, io.ErrUnexpectedEOF)
			if err != nil && !isTornWrite {
				summary.damage = fmt.Errorf("%s: %w", path, err)
			}
		}
		if validBytes > 0 {
			summary.tailPath, summary.tailOffset = path, validBytes
		} else {
			summary.invalidPaths = append(summary.invalidPaths, path)
		}
	}
	if summary.damage == nil && summary.lastMissingIndex > summary.start.Index {
		summary.damage = fmt.Errorf("%w: the log in %s lacks entry %d, and its last snapshot is at entry %d",
			errDamaged, logDirectory, summary.lastMissingIndex, summary.start.Index)
	}
	return summary, nil
}

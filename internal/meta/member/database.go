package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
)

// viewDatabase calls read with the etcd database at path. It returns errDamaged if the file is missing or invalid.
func viewDatabase(path string, read func(*bbolt.Tx) error) error {
	err := callWithoutPanic(func() error { return openAndViewDatabase(path, read) })
	if err == nil {
		return nil
	}
	err = fmt.Errorf("read %s: %w", path, err)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return err
	}
	// bbolt reports a failed read as an invalid file or a memory fault, so check that the bytes are readable.
	file, readErr := os.Open(path)
	if readErr == nil {
		defer file.Close()
		_, readErr = io.Copy(io.Discard, file)
	}
	if readErr != nil {
		return classifyReadError(readErr)
	}
	return classifyReadError(err)
}

// callWithoutPanic converts a panic or a memory fault in call to an error.
func callWithoutPanic(call func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return call()
}

func openAndViewDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return errors.New("the file is empty")
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	return database.View(read)
}

// databaseHeader is what a database records about the entries that it has applied.
type databaseHeader struct {
	appliedIndex      uint64
	revision          int64
	compactedRevision int64
	members           map[uint64]membership.Member // By etcd's member ID.
	hasAlarm          bool
}

func readDatabaseHeader(path string) (databaseHeader, error) {
	header := databaseHeader{members: map[uint64]membership.Member{}}
	// A database has no buckets until its first commit.
	err := viewDatabase(path, func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
			if encoded := bucket.Get(schema.MetaConsistentIndexKeyName); encoded != nil {
				header.appliedIndex = binary.BigEndian.Uint64(encoded)
			}
		}
		if bucket := transaction.Bucket(schema.Key.Name()); bucket != nil {
			if encoded, _ := bucket.Cursor().Last(); encoded != nil {
				header.revision = mvcc.BytesToRev(encoded).Main
			}
		}
		if bucket := transaction.Bucket(schema.Alarm.Name()); bucket != nil {
			alarm, _ := bucket.Cursor().First()
			header.hasAlarm = alarm != nil
		}
		header.compactedRevision = readCompactedRevision(transaction)
		if bucket := transaction.Bucket(schema.Members.Name()); bucket != nil {
			return bucket.ForEach(func(_, encoded []byte) error { return header.updateMember(encoded) })
		}
		return nil
	})
	return header, err
}

// updateMember takes a member's record, or the context of an entry that adds or promotes it.
func (header databaseHeader) updateMember(encoded []byte) error {
	var change membership.ConfigChangeContext
	if err := json.Unmarshal(encoded, &change); err != nil {
		return err
	}
	id := uint64(change.ID)
	if !change.IsPromote {
		header.members[id] = change.Member
	} else if promoted, isMember := header.members[id]; isMember {
		promoted.IsLearner = false
		header.members[id] = promoted
	}
	return nil
}

// applyMembershipChanges updates header.members with those of entries that the database has not applied.
// It omits an absence marker that is added after commitIndex: see step 4 of the package comment.
func (header databaseHeader) applyMembershipChanges(entries []*raftpb.Entry, commitIndex uint64) error {
	for _, entry := range entries {
		if entry.GetIndex() <= header.appliedIndex {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return err
		}
		if change.GetType() == raftpb.ConfChangeRemoveNode {
			delete(header.members, change.GetNodeId())
		} else if err := header.updateMember(change.GetContext()); err != nil {
			return err
		}
		if entry.GetIndex() > commitIndex && parseAbsentAddress(header.members[change.GetNodeId()].Name) != "" {
			delete(header.members, change.GetNodeId())
		}
	}
	return nil
}

// scanDatabase verifies a database, and calls visit for each revision of a key, in order. A deletion has a nil Value.
func scanDatabase(path string, visit func(meta.Entry)) error {
	return viewDatabase(path, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Key.Name())
		if err := transaction.ForEach(verifyBucket); err != nil || bucket == nil {
			return err
		}
		decoder := newRevisionDecoder(readCompactedRevision(transaction))
		return bucket.ForEach(func(bucketKey, encoded []byte) error {
			entry, err := decoder.decodeRecord(bucketKey, encoded)
			if err != nil {
				contents, readErr := os.ReadFile(path) // bbolt does not expose the offset of a value.
				return errors.Join(codec.WrapCorruption(int64(bytes.Index(contents, encoded)), err), readErr)
			}
			if entry.Key != "" {
				visit(entry)
			}
			return nil
		})
	})
}

// readCompactedRevision returns revisionDecoder.compactedRevision.
func readCompactedRevision(transaction *bbolt.Tx) int64 {
	if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
		if encoded := bucket.Get(schema.ScheduledCompactKeyName); encoded != nil {
			return mvcc.BytesToRev(encoded).Main
		}
	}
	return 0
}

func verifyBucket(name []byte, bucket *bbolt.Bucket) error {
	var previousKey []byte
	cursor := bucket.Cursor()
	return bucket.ForEach(func(key, _ []byte) error {
		if foundKey, _ := cursor.Seek(key); !bytes.Equal(foundKey, key) || bytes.Compare(previousKey, key) >= 0 {
			return fmt.Errorf("key %.64q of bucket %.64q is out of order", key, name)
		}
		previousKey = key
		return nil
	})
}

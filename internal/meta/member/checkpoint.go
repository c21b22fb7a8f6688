package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/meta"
)

const checkpointFileName = "checkpoint-v1"

// checkpoint lets a recovery, which has no index to compare a database with, detect a missing record or a deletion of
// the wrong key.
type checkpoint struct {
	stateDigest
	// A database that has applied the entry Index has reached Revision.
	Index uint64 `json:"index"`
}

// saveCheckpoint writes the digest of the server's current state to its directory.
func (server *server) saveCheckpoint(ctx context.Context) error {
	return server.callUnlessStopping(func() error {
		revision := server.Server.KV().Rev()
		index := server.Server.CommittedIndex()
		digest, err := server.computeDigest(ctx, revision)
		if err := errors.Join(err, server.auditComparisons(ctx)); err != nil {
			return err
		}
		encoded, err := json.Marshal(checkpoint{stateDigest: digest, Index: index})
		if err != nil {
			return err
		}
		server.commitDatabase()
		return writeChecksummedFile(filepath.Join(server.Server.Cfg.DataDir, checkpointFileName), encoded)
	})
}

// verifyDatabase checks the structure and the records of the database at path, and compares it with the checkpoint in
// directory if it still has that revision. etcd and bbolt's own check read the file in other goroutines, where a panic
// or a memory fault would end the process at every attempt to recover. It also compares the applied index with log.
func verifyDatabase(directory, path string, log *logSummary) error {
	var saved checkpoint
	encoded, err := readChecksummedFile(filepath.Join(directory, checkpointFileName))
	if encoded != nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err != nil {
		return err
	}
	keyRevisions := map[uint64]int64{}
	var lastTransactionID uint64
	err = scanDatabase(path, func(entry meta.Entry) {
		if entry.Key == comparisonKey {
			lastTransactionID = parseTransactionID(entry.Value)
		}
		switch keyHash := xxh3.HashString(entry.Key); {
		case int64(entry.Revision) > saved.Revision:
		case entry.Value == nil:
			delete(keyRevisions, keyHash)
		default:
			keyRevisions[keyHash] = int64(entry.Revision)
		}
	})
	if err != nil {
		return err
	}
	header, err := readDatabaseHeader(path)
	if err == nil {
		err = log.verifyAppliedIndex(header, lastTransactionID)
	}
	if err != nil || encoded == nil || header.appliedIndex < saved.Index || header.compactedRevision > saved.Revision {
		return err
	}
	if actual := buildDigest(saved.Revision, keyRevisions); actual != saved.stateDigest {
		return fmt.Errorf("%w: %s has the digest %+v, expected %+v", errDamaged, path, actual, saved.stateDigest)
	}
	return nil
}

package member

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
)

// stateDigest identifies the keys that exist at Revision, and the revision of each.
type stateDigest struct {
	Revision int64  `json:"revision"`
	Sum      uint64 `json:"sum"`
}

// addKey is commutative.
func (digest *stateDigest) addKey(keyHash uint64, keyRevision int64) {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], keyHash)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(keyRevision))
	digest.Sum += xxh3.Hash(encoded[:])
}

// buildDigest takes the last revision of each key that exists at revision, by the key's hash.
func buildDigest(revision int64, keyRevisions map[uint64]int64) stateDigest {
	digest := stateDigest{Revision: revision}
	for keyHash, keyRevision := range keyRevisions {
		digest.addKey(keyHash, keyRevision)
	}
	return digest
}

// revisionDecoder verifies the records of a database's key bucket, which it must receive in order.
type revisionDecoder struct {
	// compactedRevision is that of the last compaction that has begun.
	compactedRevision int64
	// keyRevisions holds the last revision of each existing key, by the key's hash.
	keyRevisions map[uint64]int64
}

func newRevisionDecoder(compactedRevision int64) revisionDecoder {
	return revisionDecoder{compactedRevision: compactedRevision, keyRevisions: map[uint64]int64{}}
}

// decodeRecord returns a nil Value for a deletion, and an empty Key for the record of meta.LossRevisionStep.
// No checksum covers a revision or a deletion, so it compares them with bucketKey and with the earlier records.
func (decoder revisionDecoder) decodeRecord(bucketKey, encoded []byte) (meta.Entry, error) {
	var stored mvccpb.KeyValue
	err := proto.Unmarshal(encoded, &stored)
	if err != nil || len(encoded) == 0 {
		return meta.Entry{}, err
	}
	revision, keyHash := mvcc.BytesToRev(bucketKey).Main, xxh3.Hash(stored.GetKey())
	entry := meta.Entry{Key: string(stored.GetKey()), Revision: meta.Revision(revision)}
	if mvcc.IsTombstone(bucketKey) {
		if decoder.keyRevisions[keyHash] == 0 && revision > decoder.compactedRevision {
			return entry, fmt.Errorf("revision %d deletes the absent metadata key %q", revision, entry.Key)
		}
		delete(decoder.keyRevisions, keyHash)
		return entry, nil
	}
	decoder.keyRevisions[keyHash] = revision
	if entry.Value, err = etcdstore.DecodeValue(stored.GetKey(), stored.GetValue()); err != nil {
		return entry, err
	}
	return entry, checkRevision(&stored, revision)
}

func checkRevision(stored *mvccpb.KeyValue, expected int64) error {
	if actual := stored.GetModRevision(); actual != expected {
		return fmt.Errorf("metadata key %q has revision %d, expected %d", stored.GetKey(), actual, expected)
	}
	return nil
}

// Package nodeid binds a data directory to one node ID and to one cluster's metadata.
//
// A node deletes the objects and stream segments that the metadata does not list under its ID. That
// proves them unneeded only if both the ID and the metadata are those under which they were written.
// So the directory records both, and a node checks them in two steps before it touches any data:
// Open needs only the directory, and Binding.Confirm needs the metadata store.
package nodeid

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	// FileName is the file in a data directory that holds its record.
	FileName = "node-id-v1"
)

type record struct {
	NodeID string `json:"node_id"`
	// MetadataID is empty until the node has first reached the metadata store.
	MetadataID string `json:"metadata_id,omitempty"`
}

// Options holds the sources of a node's ID.
type Options struct {
	DataDirectory string
	// RequestedID is the value of --id, if any. A new directory gets DefaultID without it.
	RequestedID, DefaultID string
	// Address is where other nodes reach this one.
	Address string
	// ReadMemberID returns the node ID of the etcd member that used the directory, or "".
	ReadMemberID func() (string, error)
}

// Binding is the identity of one data directory. Its NodeID is empty while only the metadata can tell
// whose directory it is: release 0.1.0 wrote no record, and a corrupt one counts as absent.
type Binding struct {
	options Options
	record
}

// readFile loads the record of dataDirectory. A corrupt one counts as absent.
func (loaded *record) readFile(dataDirectory string) (hasRecord bool, err error) {
	stored, err := os.ReadFile(filepath.Join(dataDirectory, FileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	encoded, checksumErr := etcdstore.DecodeValue([]byte(FileName), stored)
	if hasRecord = checksumErr == nil; hasRecord {
		if err := json.Unmarshal(encoded, loaded); err != nil {
			return false, fmt.Errorf("decode %s in --data-dir=%s: %w", FileName, dataDirectory, err)
		}
	}
	return hasRecord, nil
}

// ReadID returns the ID in the record of dataDirectory, or "" without a valid record. It writes nothing.
func ReadID(dataDirectory string) (string, error) {
	var loaded record
	_, err := loaded.readFile(dataDirectory)
	return loaded.NodeID, err
}

// Open reads the directory's record, or creates it. It fails if RequestedID is not the directory's ID.
func Open(options Options) (*Binding, error) {
	binding := &Binding{options: options}
	hasRecord, err := binding.readFile(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	if hasRecord {
		return binding, binding.checkRequestedID(binding.NodeID)
	}
	id, err := options.ReadMemberID()
	if err != nil {
		return nil, err
	}
	if id == "" {
		hasRegistered, err := hasStreamDirectory(options.DataDirectory)
		if hasRegistered || err != nil {
			return binding, err
		}
		id = binding.GetID()
	}
	return binding, binding.saveRecord(record{NodeID: id})
}

// GetID returns the node's ID. If the directory has no record yet, Confirm may return another.
func (binding *Binding) GetID() string {
	return cmp.Or(binding.NodeID, binding.options.RequestedID, binding.options.DefaultID)
}

// Confirm returns the ID under which the node may register in store. An error that wraps
// roles.ErrWrongDirectory is final, and any other may be retried.
func (binding *Binding) Confirm(store meta.Store) (string, error) {
	metadataID, err := state.GetOrCreateID(store, state.MetadataIDKey, rand.Uint64())
	if err != nil || metadataID == state.TrimID(binding.MetadataID) {
		return binding.NodeID, err
	}
	evidence, err := compareWithMetadata(binding.options, binding.NodeID, store)
	if err != nil {
		return "", err
	}
	id := binding.NodeID
	if id == "" {
		id, err = evidence.selectOwner(binding.GetID())
		if err != nil {
			return "", binding.newMismatchError("%v", err)
		}
	}
	// Object names are random, so metadata that lists one of these objects is a continuation of theirs.
	isSameMetadata := evidence.hasListedObject || (binding.MetadataID == "" && evidence.isRegistered(id))
	if evidence.fileCount > 0 && !isSameMetadata {
		return "", binding.newMismatchError("it holds %d data files that the metadata at --join does not know: "+
			"correct --join or restore the metadata, or empty the directory to discard them", evidence.fileCount)
	}
	if binding.MetadataID != "" && !isSameMetadata && !evidence.isRegistered(id) {
		if err := removeSalvageFiles(binding.options.DataDirectory); err != nil {
			return "", err
		}
	}
	return id, binding.saveRecord(record{NodeID: id, MetadataID: metadataID})
}

// removeSalvageFiles removes the workers and origins of another cluster, which a salvage would wait for and read.
func removeSalvageFiles(dataDirectory string) error {
	fileNames, failure := listFiles(dataDirectory, "")
	for name := range fileNames {
		if strings.HasPrefix(name, object.KnownOriginFilePrefix) || object.IsKnownNodeFile(name) {
			failure = cmp.Or(failure, os.Remove(filepath.Join(dataDirectory, name)))
		}
	}
	return failure
}

func (binding *Binding) newMismatchError(format string, arguments ...any) error {
	cause := fmt.Sprintf(format, arguments...)
	return fmt.Errorf("%w: --data-dir=%s: %s", roles.ErrWrongDirectory, binding.options.DataDirectory, cause)
}

func (binding *Binding) checkRequestedID(id string) error {
	if requestedID := binding.options.RequestedID; requestedID != "" && requestedID != id {
		return binding.newMismatchError("it belongs to node %q, not to --id=%s: "+
			"omit --id, or give the new node an empty directory", id, requestedID)
	}
	return nil
}

func (binding *Binding) saveRecord(updated record) error {
	if err := binding.checkRequestedID(updated.NodeID); err != nil {
		return err
	}
	contents := etcdstore.EncodeValue([]byte(FileName), state.Encode(updated))
	if err := platform.ReplaceFile(filepath.Join(binding.options.DataDirectory, FileName), contents); err != nil {
		return err
	}
	binding.record = updated
	return nil
}

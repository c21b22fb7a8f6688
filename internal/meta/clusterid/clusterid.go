// Package clusterid identifies a cluster in every call between nodes, so that a node never acts on
// another cluster that it reaches at a copied or reused address.
package clusterid

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// FileName is the file in a data directory that holds its Binding.
	FileName = "cluster-id-v1"
	// recordFormat is followed by a line with its CRC-32C.
	recordFormat = "id=%x previous_id=%x addresses=%q\n"
)

// ID identifies a cluster. 0 means that the cluster is not known yet.
type ID uint64

// CheckPeer fails if id and peer are both known, and differ.
func (id ID) CheckPeer(peer ID) error {
	if id != 0 && peer != 0 && id != peer {
		return fmt.Errorf("the two nodes belong to different clusters, %x and %x, according to the file %s in their data directories", id, peer, FileName)
	}
	return nil
}

// Binding holds the ID of a node's cluster. The zero value has no ID and no file. It is safe for concurrent use.
type Binding struct {
	path, addresses string
	previousID      ID
	// mutex serializes the writers of id, which changes only from 0.
	mutex sync.Mutex
	id    atomic.Uint64
}

// Open reads the binding in directory. It has no ID if the file is absent or corrupt, or was saved
// with other addresses, because the directory may then be a copy. It writes nothing, so the saved addresses
// keep their ID until AdoptID or SaveAddresses.
func Open(directory string, addresses ...string) (*Binding, error) {
	binding := &Binding{path: filepath.Join(directory, FileName), addresses: strings.Join(slices.Sorted(slices.Values(addresses)), ",")}
	saved, err := readRecord(binding.path)
	switch {
	case err != nil:
		return nil, err
	case saved == nil:
	case saved.addresses != binding.addresses:
		binding.previousID = cmp.Or(saved.id, saved.previousID)
	default:
		binding.previousID = saved.previousID
		binding.id.Store(uint64(saved.id))
	}
	return binding, nil
}

// ReadAddresses returns the comma-separated addresses that the binding in directory was saved with.
// It returns "" if the file is absent or corrupt, and writes nothing.
func ReadAddresses(directory string) (string, error) {
	saved, err := readRecord(filepath.Join(directory, FileName))
	if saved == nil {
		return "", err
	}
	return saved.addresses, nil
}

// VerifyFile fails unless the file at path holds a valid binding.
func VerifyFile(path string) error {
	saved, err := readRecord(path)
	if saved == nil && err == nil {
		return codec.WrapCorruption(0, errors.New("the file fails its checksum"))
	}
	return err
}

type record struct {
	id, previousID ID
	addresses      string
}

// readRecord returns nil if the file at path is absent or corrupt.
func readRecord(path string) (*record, error) {
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var saved record
	// The comparison below detects a failure.
	_, _ = fmt.Sscanf(string(stored), recordFormat, &saved.id, &saved.previousID, &saved.addresses)
	if string(stored) != string(encodeRecord(saved.id, saved.previousID, saved.addresses)) {
		return nil, nil
	}
	return &saved, nil
}

func encodeRecord(id, previousID ID, addresses string) []byte {
	record := fmt.Appendf(nil, recordFormat, id, previousID, addresses)
	return fmt.Appendf(record, "%08x\n", crc32.Checksum(record, codec.CRCTable))
}

func (binding *Binding) saveID(id ID) error {
	if binding.path != "" {
		if err := platform.ReplaceFile(binding.path, encodeRecord(id, binding.previousID, binding.addresses)); err != nil {
			return err
		}
	}
	binding.id.Store(uint64(id))
	return nil
}

// SaveAddresses durably discards the ID of the previous addresses, unless the binding has an ID.
func (binding *Binding) SaveAddresses() error {
	binding.mutex.Lock()
	defer binding.mutex.Unlock()
	if binding.ID() != 0 || binding.previousID == 0 {
		return nil
	}
	return binding.saveID(0)
}

// ID returns the cluster's ID, or 0.
func (binding *Binding) ID() ID { return ID(binding.id.Load()) }

// PreviousID returns the ID that the directory had at its previous addresses, or 0.
func (binding *Binding) PreviousID() ID { return binding.previousID }

// CheckOrigin fails unless a node whose PreviousID is previousID belonged to this cluster, or to the one that
// this was copied from. No other catalog lists the node's objects, so it would delete them as garbage.
func (binding *Binding) CheckOrigin(previousID ID) error {
	if previousID != binding.ID() && previousID != binding.previousID {
		return fmt.Errorf("the data directory belongs to cluster %x, and --join leads to cluster %x: "+
			"correct --join, or use an empty directory", previousID, binding.ID())
	}
	return nil
}

// AdoptID durably sets the ID if there is none, and fails if there is a different one.
func (binding *Binding) AdoptID(id ID) error {
	binding.mutex.Lock()
	defer binding.mutex.Unlock()
	if current := binding.ID(); current != 0 || id == 0 {
		return current.CheckPeer(id)
	}
	return binding.saveID(id)
}

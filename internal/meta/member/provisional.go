package member

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
)

const (
	// provisionalFileName marks an etcd data directory on which no acknowledged entry depends: a copy that is not
	// verified, or a generation that no other member has copied. A recovery treats it as empty.
	provisionalFileName = "provisional-v1"
	// generationFileName holds the highest generation that the member has begun to start or to join.
	generationFileName = "generation-v1"
)

// markProvisional creates directory if it is absent.
func markProvisional(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return platform.ReplaceFile(filepath.Join(directory, provisionalFileName), nil)
}

// confirmDirectory makes the server's log count in recoveries. It must precede a promotion that involves the server,
// and its first client request.
func (server *server) confirmDirectory() error {
	if server.isConfirmed.Load() {
		return nil
	}
	directory := server.Server.Cfg.DataDir
	err := errors.Join(os.RemoveAll(filepath.Join(directory, provisionalFileName)), platform.SyncPath(directory))
	server.isConfirmed.Store(err == nil)
	return err
}

// readReservedGeneration returns 0 if the file is absent or fails its checksum, which is a fault of one disk.
func readReservedGeneration(memberDirectory string) (generation int64, err error) {
	stored, err := os.ReadFile(filepath.Join(memberDirectory, generationFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if encoded, checksumErr := etcdstore.DecodeValue([]byte(generationFileName), stored); checksumErr == nil {
		generation, _ = binary.Varint(encoded)
	}
	return generation, nil
}

// reserveGeneration makes every later recovery that includes this member select a number above generation.
func reserveGeneration(memberDirectory string, generation int64) error {
	if reserved, err := readReservedGeneration(memberDirectory); err != nil || reserved >= generation {
		return err
	}
	stored := etcdstore.EncodeValue([]byte(generationFileName), binary.AppendVarint(nil, generation))
	return platform.ReplaceFile(filepath.Join(memberDirectory, generationFileName), stored)
}

package member

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/spanfold/spanfold/internal/base/platform"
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
func readReservedGeneration(memberDirectory string) (int64, error) {
	encoded, err := readChecksummedFile(filepath.Join(memberDirectory, generationFileName))
	generation, _ := binary.Varint(encoded)
	return generation, err
}

// reserveGeneration makes every later recovery that includes this member select a number above generation.
func reserveGeneration(memberDirectory string, generation int64) error {
	if reserved, err := readReservedGeneration(memberDirectory); err != nil || reserved >= generation {
		return err
	}
	return writeChecksummedFile(filepath.Join(memberDirectory, generationFileName), binary.AppendVarint(nil, generation))
}

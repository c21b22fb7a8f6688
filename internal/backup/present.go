package backup

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	// MaxRequestBytes limits an api.BackupRequest. It allows for more hashes than a manifest has entries.
	MaxRequestBytes = 128 << 20
	// Up to maxNamedObjectCount present objects are sent by name, which the clusters of all releases accept.
	maxNamedObjectCount = 100_000
	nameHashBytes       = 8
)

// setPresentObjects describes names in request. After a collision of hashes the backup lacks an object, so the client
// refuses it, and a repetition has another seed.
func setPresentObjects(request *api.BackupRequest, names []string) {
	if len(names) <= maxNamedObjectCount {
		request.PresentObjects = names
		return
	}
	request.HashSeed = rand.Uint32()
	for _, name := range names {
		request.PresentHashes = binary.LittleEndian.AppendUint64(request.PresentHashes, xxh3.HashStringSeed(name, uint64(request.HashSeed)))
	}
}

// newPresenceTest returns a function that reports whether the client has an object. It sorts the names of request.
func newPresenceTest(request api.BackupRequest) func(name string) bool {
	hashes, names, seed := make([]uint64, len(request.PresentHashes)/nameHashBytes), request.PresentObjects, uint64(request.HashSeed)
	for index := range hashes {
		hashes[index] = binary.LittleEndian.Uint64(request.PresentHashes[nameHashBytes*index:])
	}
	slices.Sort(hashes)
	slices.Sort(names)
	return func(name string) bool {
		_, hasName := slices.BinarySearch(names, name)
		_, hasHash := slices.BinarySearch(hashes, xxh3.HashStringSeed(name, seed))
		return hasName || hasHash
	}
}

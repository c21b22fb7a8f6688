package roles

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// DiskIDFilePrefix starts the name of an empty file, which needs no free block and has no contents to be damaged.
const DiskIDFilePrefix = "disk-id-v1-"

const diskIDFileFormat = DiskIDFilePrefix + "%08x"

// getOrCreateDiskID returns the ID of a data directory. If it has none, it first derives one from random.
func getOrCreateDiskID(disk platform.Disk, random uint64) (id state.DiskID, err error) {
	fileNames, err := disk.List()
	if err != nil {
		return 0, err
	}
	for _, fileName := range fileNames {
		if _, err := fmt.Sscanf(fileName, diskIDFileFormat, &id); err == nil {
			return id, disk.Sync() // The process that created the file may have ended before its own call.
		}
	}
	id = max(state.DiskID(random)&^state.DiskIDNewBit, 1)
	// Only releases without disk IDs create StreamDirectory before the ID's file.
	if !slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasPrefix(name, StreamDirectory) }) {
		id |= state.DiskIDNewBit
	}
	return id, errors.Join(createEmptyFile(disk, fmt.Sprintf(diskIDFileFormat, id)), disk.Sync())
}

func createEmptyFile(disk platform.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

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
	var ids []state.DiskID
	for _, fileName := range fileNames {
		if _, err := fmt.Sscanf(fileName, diskIDFileFormat, &id); err == nil {
			ids = append(ids, id)
		}
	}
	if len(ids) == 1 {
		return ids[0], disk.Sync() // The process that created the file may have ended before its own call.
	} else if len(ids) > 1 { // replaceDiskID was interrupted, so no process has registered its new ID.
		return replaceDiskID(disk, random, ids...)
	}
	id = max(state.DiskID(random)&^state.DiskIDNewBit, 1)
	// Only releases without disk IDs create StreamDirectory before the ID's file.
	if !slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasPrefix(name, StreamDirectory) }) {
		id |= state.DiskIDNewBit
	}
	return id, errors.Join(createEmptyFile(disk, fmt.Sprintf(diskIDFileFormat, id)), disk.Sync())
}

// replaceDiskID derives a new ID from random. It deletes oldIDs only once that is durable, so the disk always has an ID.
func replaceDiskID(disk platform.Disk, random uint64, oldIDs ...state.DiskID) (id state.DiskID, err error) {
	id = state.DiskID(random) | state.DiskIDNewBit
	if err := errors.Join(createEmptyFile(disk, fmt.Sprintf(diskIDFileFormat, id)), disk.Sync()); err != nil {
		return 0, err
	}
	for _, oldID := range oldIDs {
		err = errors.Join(err, disk.Remove(fmt.Sprintf(diskIDFileFormat, oldID)))
	}
	return id, errors.Join(err, disk.Sync())
}

func createEmptyFile(disk platform.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

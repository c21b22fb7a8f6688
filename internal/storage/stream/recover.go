package stream

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// recoverReplicas creates a frozen replica for each stream in the segments of earlier incarnations.
// No other goroutine may use the store yet.
func (store *Store) recoverReplicas() error {
	fileNames, err := store.log.disk.List()
	if err != nil {
		return err
	}
	extentsByStream := map[state.StreamID][]storedExtent{}
	for _, fileName := range fileNames {
		recovered, extents, err := store.recoverSegment(fileName)
		if err != nil {
			return err
		}
		for _, extent := range extents {
			stored := storedExtent{start: extent.Start, end: extent.End, segment: recovered, offset: extent.Offset}
			extentsByStream[extent.ID] = append(extentsByStream[extent.ID], stored)
		}
	}
	for id, extents := range extentsByStream {
		store.replicas[id] = store.newReplica(id, store.environment.Self.Incarnation, true)
		slices.SortFunc(extents, func(left, right storedExtent) int { return cmp.Compare(left.start, right.start) })
		for index, extent := range extents {
			if index+1 < len(extents) { // A segment of version 1 ends where the next begins.
				extent.end = min(extent.end, extents[index+1].start)
			}
			store.replicas[id].addExtent(extent)
		}
	}
	return nil
}

func (store *Store) recoverSegment(fileName string) (*segment, []Extent, error) {
	file, err := store.log.disk.Open(fileName)
	if err != nil {
		return nil, nil, err
	}
	recovered := &segment{name: fileName, file: file, isRecovered: true}
	extents, err := ScanSegment(fileName, file)
	switch {
	case errors.Is(err, errUnknownFormat):
		return nil, nil, errors.Join(err, file.Close())
	case err != nil:
		// The other replicas supply the rest, as after corruption. The log does not get the segment, and so never
		// deletes it, because the next incarnation may be able to read it.
		store.environment.Logger.Warn("a part of a stream segment is unreadable", "file", fileName, "error", err)
	default:
		store.log.segments = append(store.log.segments, recovered)
	}
	return recovered, extents, nil
}

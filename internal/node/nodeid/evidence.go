package nodeid

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// evidence is the comparison of a directory's files with what the metadata lists for each node.
type evidence struct {
	// fileCount counts the directory's objects and stream segments.
	fileCount       int
	hasListedObject bool
	hasOpenStream   bool
	candidates      map[string]*candidate // By the ID of each registered node.
}

// candidate counts the objects and nonempty streams of one node by whether the directory has them.
type candidate struct {
	presentCount, missingCount int
	hasSameAddress             bool
}

// computeScore is positive if the directory is probably this node's. The address only breaks ties.
func (candidate *candidate) computeScore() int {
	score := 2 * (candidate.presentCount - candidate.missingCount)
	if candidate.hasSameAddress {
		score++
	}
	return score
}

// hasStreamDirectory reports whether a node has ever registered from dataDirectory, after which it creates that one.
func hasStreamDirectory(dataDirectory string) (bool, error) {
	_, err := os.Stat(filepath.Join(dataDirectory, roles.StreamDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func listFiles(dataDirectory, subdirectory string) (map[string]bool, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, subdirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	fileNames := map[string]bool{}
	for _, entry := range entries {
		fileNames[entry.Name()] = true
	}
	return fileNames, nil
}

// scanSegment returns the readable extents of a segment. It leaves errors for the opening of the streams to report.
func scanSegment(path string) []stream.Extent {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	extents, _ := stream.ScanSegment(filepath.Base(path), file)
	return extents
}

// compareWithMetadata reads only the record of nodeID if that is known and the directory has no data file.
func compareWithMetadata(options Options, nodeID string, store meta.Store) (*evidence, error) {
	objectFiles, objectErr := listFiles(options.DataDirectory, roles.ObjectDirectory)
	segmentFiles, segmentErr := listFiles(options.DataDirectory, roles.StreamDirectory)
	ranges := []meta.Range{state.KindNode.Range(), state.KindStream.Range(), state.CoordinatorRecord.Range(), meta.SelectPrefix(state.ObjectPrefix)}
	if nodeID != "" && len(objectFiles)+len(segmentFiles) == 0 {
		ranges = []meta.Range{state.KindNode.FormatName(nodeID).Range()}
	}
	snapshot, err := state.NewReader(state.OpenCatalog(store), state.Settings{}).Read(ranges...)
	if err := errors.Join(objectErr, segmentErr, err); err != nil {
		return nil, err
	}
	result := &evidence{fileCount: len(objectFiles) + len(segmentFiles), candidates: map[string]*candidate{}}
	for _, node := range snapshot.Nodes {
		result.candidates[node.ID] = &candidate{hasSameAddress: node.Address == options.Address}
	}
	for _, entry := range snapshot.Objects {
		isPresent := objectFiles[object.FormatFileName(entry.Name)]
		result.hasListedObject = result.hasListedObject || isPresent
		result.countCopy(isPresent, entry.Holders...)
	}
	hasSegment := map[state.StreamID]bool{}
	for fileName := range segmentFiles {
		for _, extent := range scanSegment(filepath.Join(options.DataDirectory, roles.StreamDirectory, fileName)) {
			hasSegment[extent.ID] = true
		}
	}
	for _, record := range snapshot.Streams {
		hasRecords := hasSegment[record.ID] || snapshot.Coordinator.Latest.Positions[record.ID] > record.ReducedPosition
		if hasRecords && !record.IsClosed() {
			result.hasOpenStream = result.hasOpenStream || hasSegment[record.ID]
			result.countCopy(hasSegment[record.ID], record.Owner.ID, record.Peer.ID)
		}
	}
	return result, nil
}

func (evidence *evidence) countCopy(isPresent bool, nodeIDs ...string) {
	for _, id := range nodeIDs {
		if !evidence.isRegistered(id) {
			continue
		}
		if isPresent {
			evidence.candidates[id].presentCount++
		} else {
			evidence.candidates[id].missingCount++
		}
	}
}

func (evidence *evidence) isRegistered(id string) bool { return evidence.candidates[id] != nil }

// selectOwner returns the node whose data the directory holds, or preferredID if no other fits better.
func (evidence *evidence) selectOwner(preferredID string) (string, error) {
	// A node whose copies were all made again elsewhere still has files that are listed for other nodes.
	// An open stream never moves, so its segments show that the directory is not that of a node without data.
	preferred := evidence.candidates[preferredID]
	hasAllCopies := preferred != nil && preferred.missingCount == 0
	if hasAllCopies && (preferred.presentCount > 0 || !evidence.hasOpenStream) {
		return preferredID, nil
	}
	bestScore, bestIDs := 1, []string{}
	for _, id := range slices.Sorted(maps.Keys(evidence.candidates)) {
		switch score := evidence.candidates[id].computeScore(); {
		case score > bestScore:
			bestScore, bestIDs = score, []string{id}
		case score == bestScore:
			bestIDs = append(bestIDs, id)
		}
	}
	switch {
	case len(bestIDs) == 0 || slices.Contains(bestIDs, preferredID):
		return preferredID, nil
	case len(bestIDs) == 1:
		return bestIDs[0], nil
	default:
		return "", fmt.Errorf("it has no file %s, and holds the data of one of the nodes %q: pass its ID as --id",
			FileName, bestIDs)
	}
}

package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	// ManifestFileName is written last, so a directory that has it holds a complete backup.
	ManifestFileName = "backup.json"
	// MaxFileBytes limits the manifest and each object file.
	MaxFileBytes = 1 << 30

	// failureFileName ends the archive of a backup that failed on the query node. It holds the error message.
	failureFileName     = "error.txt"
	objectDirectoryName = "objects"
	formatVersion       = 3
)

var errLaterRelease = errors.New("use the executable of the release that wrote it")

// savedCollections is in the order of Manifest.Entries.
var savedCollections = []state.Collection{
	state.CollectionArchive, state.CollectionCounts, state.CollectionFolded,
	state.CollectionBlocks, state.CollectionResults,
}

// Manifest describes a cluster at one metadata revision.
type Manifest struct {
	// ID is the checksum of the encoded manifest.
	ID          string         `json:"-"`
	ClusterID   string         `json:"cluster_id"`
	Revision    meta.Revision  `json:"revision"`
	ClusterTime int64          `json:"cluster_time"`
	Settings    state.Settings `json:"settings"`
	// ClusterVersion was active. Before format version 3 it is 0, and SampleRatios is nil.
	ClusterVersion state.ClusterVersion `json:"cluster_version,omitempty"`
	SampleRatios   *SampleRatios        `json:"sample_ratios,omitempty"`
	// Layout is nil unless the partitions were split. It ends with Settings.PartitionCount.
	Layout state.Layout `json:"layout,omitempty"`
	// HistoryID is random. Only a cluster whose metadata descends from this revision lists it.
	HistoryID string `json:"history_id,omitempty"`
	// LastWindow is the start of the newest unsealed window that had a span, or 0.
	LastWindow int64 `json:"last_window,omitempty"`
	// SealedBefore is the end of the windows whose rows were all in results objects. A restore omits later rows.
	SealedBefore int64 `json:"sealed_before"`
	// LastExpiredWindowEnd is the end of the newest window that a partition had deleted. A restore hides all windows up to it.
	LastExpiredWindowEnd int64 `json:"last_expired_window_end,omitempty"`
	// TraceExpiry bounds the spans that the trace retention had deleted.
	TraceExpiry state.TraceExpiry `json:"trace_expiry,omitzero"`
	// StoredBefore is a cluster time: the blocks hold every kept span that was acknowledged before it.
	StoredBefore int64 `json:"stored_before"`
	// IndexedSince is the cluster time from which the folded index is whole, or 0 in a backup of release 0.1.0.
	IndexedSince int64 `json:"indexed_since,omitempty"`
	// StoredCut is a cut whose kept spans are all in the blocks.
	StoredCut          int64               `json:"stored_cut"`
	Gaps               []*state.Gap        `json:"gaps,omitempty"` // Of earlier restores.
	Losses             []*state.Loss       `json:"losses,omitempty"`
	RejectedSpanCounts map[int64]uint64    `json:"rejected_spans,omitempty"` // By sealed window.
	Outages            state.Interruptions `json:"outages,omitempty"`
	RuleSets           []ruleset.SavedSet  `json:"rule_sets,omitempty"`
	// Entries holds the archive and the folded index before the blocks, so no partly restored trace is called complete.
	Entries []Entry `json:"objects"`
}

// SampleRatios holds a cluster's ratio at its creation, and its state.Snapshot.FindLowestSampleRatio.
type SampleRatios struct {
	Initial float64 `json:"initial"`
	Lowest  float64 `json:"lowest"`
}

func (manifest *Manifest) getSampleRatios() *SampleRatios {
	return cmp.Or(manifest.SampleRatios, &SampleRatios{Initial: manifest.Settings.SampleRatio, Lowest: manifest.Settings.SampleRatio})
}

func (manifest *Manifest) getLayout() state.Layout {
	if len(manifest.Layout) == 0 {
		return manifest.Settings.GetLayout()
	}
	return manifest.Layout
}

// Entry describes one object of a backup.
type Entry struct {
	Name string `json:"name"`
	state.Contents
}

// FormatPath returns the path of the object's file, relative to the backup's directory.
func (entry Entry) FormatPath() string {
	return objectDirectoryName + "/" + object.FormatFileName(entry.Name)
}

func (entry Entry) parseName(partitionCount int) (collection state.Collection, partition int, err error) {
	prefix, remainder, _ := strings.Cut(entry.Name, ".")
	partitionText, _, _ := strings.Cut(remainder, ".")
	partition, err = strconv.Atoi(partitionText)
	collection = state.Collection(prefix)
	isSaved := slices.Contains(savedCollections, collection)
	if !isSaved || err != nil || partition < 0 || partition >= partitionCount {
		return "", 0, fmt.Errorf("object %q: expected a collection in %v and a partition from 0 to %d",
			entry.Name, savedCollections, partitionCount-1)
	}
	return collection, partition, nil
}

// groupEntries returns the entries of each partition, in the order in which they are restored.
func (manifest *Manifest) groupEntries() ([][]Entry, error) {
	partitions := make([][]Entry, manifest.Settings.PartitionCount)
	for _, entry := range manifest.Entries {
		_, partition, err := entry.parseName(len(partitions))
		if err != nil {
			return nil, err
		}
		partitions[partition] = append(partitions[partition], entry)
	}
	return partitions, nil
}

type manifestFile struct {
	Version  int             `json:"version"`
	Checksum string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func computeChecksum(encoded []byte) string { return fmt.Sprintf("%x", sha256.Sum256(encoded)) }

func encodeManifest(manifest *Manifest) []byte {
	encoded := state.Encode(manifest)
	return state.Encode(manifestFile{Version: formatVersion, Checksum: computeChecksum(encoded), Manifest: encoded})
}

// DecodeManifest verifies and parses the contents of a manifest's file.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	var file manifestFile
	err := json.Unmarshal(encoded, &file)
	if syntaxErr, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		return nil, codec.WrapCorruption(syntaxErr.Offset, err)
	}
	if file.Version > formatVersion {
		return nil, codec.WrapCorruption(0, fmt.Errorf("backup format version is %d, expected 1 to %d: %w", file.Version, formatVersion, errLaterRelease))
	}
	if file.Version < 1 {
		return nil, codec.WrapCorruption(0, fmt.Errorf("backup format version is %d, expected 1 to %d", file.Version, formatVersion))
	}
	manifest := &Manifest{ID: computeChecksum(file.Manifest)}
	if manifest.ID != file.Checksum {
		return nil, codec.WrapCorruption(0, fmt.Errorf("the manifest's SHA-256 is %s, expected %.64q", manifest.ID, file.Checksum))
	}
	if err := json.Unmarshal(file.Manifest, manifest); err != nil {
		return nil, fmt.Errorf("decode the manifest: %w", err)
	}
	if count := manifest.getLayout().CountPartitions(); count != manifest.Settings.PartitionCount {
		return nil, fmt.Errorf("the layout has %d partitions, expected %d", count, manifest.Settings.PartitionCount)
	}
	return manifest, cmp.Or(manifest.Settings.Validate(), manifest.Layout.Validate())
}

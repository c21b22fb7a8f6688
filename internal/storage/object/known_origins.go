package object

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// KnownOriginFilePrefix precedes an origin and an hour in the name of an empty file, which needs no free block.
const KnownOriginFilePrefix = "origin-v1-"

// An origin is one of these prefixes and the bucket directory or the writer ID of an object.
const (
	bucketOriginPrefix = "bucket-"
	writerOriginPrefix = "writer-"
)

const secondsPerHour = 3600

// KnownOrigins stores the origins of the catalog's trace blocks and results on one worker's disk. That worker saves
// them before it deletes a copy, so they locate this cluster's uploads even if the metadata later forgets those.
type KnownOrigins struct {
	disk platform.Disk
	// saved is the input of the last save, if that has succeeded.
	saved *catalogOrigins
}

// catalogOrigins summarizes the trace blocks and results of a catalog. An hour is a MaxTime divided by secondsPerHour.
type catalogOrigins struct {
	LastHoursByOrigin map[string]int64 `json:"last_hours,omitempty"`
	// FirstHour is that of the oldest object, or noHour. It is 0 during a salvage, so that no origin expires.
	FirstHour int64 `json:"first_hour"`
}

const noHour = math.MaxInt32

// OpenKnownOrigins returns the list in a data directory, and serves it as MethodListKnownOrigins.
func OpenKnownOrigins(network transport.Network, disk platform.Disk) *KnownOrigins {
	known := &KnownOrigins{disk: disk}
	transport.HandleJSON(network, transport.MethodListKnownOrigins, func(struct{}) (origins []string, err error) {
		files, err := known.listFiles()
		for _, file := range files {
			origins = append(origins, file.origin)
		}
		return origins, err
	})
	return known
}

// originFile says that objects of origin have had a MaxTime in lastHour.
type originFile struct {
	origin   string
	lastHour int64
}

func (file originFile) formatName() string {
	return fmt.Sprintf("%s%s.%d", KnownOriginFilePrefix, file.origin, file.lastHour)
}

func (known *KnownOrigins) listFiles() (files []originFile, err error) {
	fileNames, err := known.disk.List()
	for _, fileName := range fileNames {
		suffix, isOrigin := strings.CutPrefix(fileName, KnownOriginFilePrefix)
		origin, hourText, _ := strings.Cut(suffix, ".")
		if lastHour, err := strconv.ParseInt(hourText, 10, 64); isOrigin && err == nil {
			files = append(files, originFile{origin: origin, lastHour: lastHour})
		}
	}
	return files, err
}

func summarizeOrigins(snapshot *state.Snapshot) catalogOrigins {
	summary := catalogOrigins{LastHoursByOrigin: map[string]int64{}, FirstHour: noHour}
	lastHours := summary.LastHoursByOrigin
	for _, collection := range []state.Collection{state.CollectionBlocks, state.CollectionResults} {
		for _, object := range snapshot.ListObjects(collection) {
			hour := object.MaxTime / secondsPerHour
			summary.FirstHour = min(summary.FirstHour, hour)
			if origin := bucketOriginPrefix + object.BucketDirectory; object.IsUploaded() {
				lastHours[origin] = max(lastHours[origin], hour)
			}
			if writerID := state.ParseWriterID(object.Name); writerID != "" {
				origin := writerOriginPrefix + writerID
				lastHours[origin] = max(lastHours[origin], hour)
			}
		}
	}
	if snapshot.MayAdoptObjects() {
		summary.FirstHour = 0
	}
	return summary
}

// mergeOrigins returns the origins of the whole catalog. No origin expires without objects, or while a result is nil.
func mergeOrigins(results []*auditResult) *catalogOrigins {
	merged := &catalogOrigins{LastHoursByOrigin: map[string]int64{}, FirstHour: noHour}
	for _, result := range results {
		origins := cmp.Or(result, &auditResult{}).Summary.Origins
		merged.FirstHour = min(merged.FirstHour, origins.FirstHour)
		for origin, hour := range origins.LastHoursByOrigin {
			merged.LastHoursByOrigin[origin] = max(merged.LastHoursByOrigin[origin], hour)
		}
	}
	if merged.FirstHour == noHour {
		merged.FirstHour = 0
	}
	return merged
}

func (origins catalogOrigins) isEqual(other catalogOrigins) bool {
	return origins.FirstHour == other.FirstHour && maps.Equal(origins.LastHoursByOrigin, other.LastHoursByOrigin)
}

// saveOrigins adds the origins of current. It removes another one only when its objects would have expired, because
// a second restore may return to metadata that needs it.
func (known *KnownOrigins) saveOrigins(snapshot *state.Snapshot, current *catalogOrigins) error {
	if known == nil || (known.saved != nil && known.saved.isEqual(*current)) {
		return nil
	}
	known.saved = nil
	files, err := known.listFiles()
	if err == nil && len(files) == 0 && snapshot.MayAdoptObjects() {
		return nil // This disk must not appear to know the origins from the writes that the metadata has lost.
	}
	if err == nil {
		err = known.updateFiles(files, current)
	}
	if err != nil {
		return fmt.Errorf("save the origins of the objects: %w", err)
	}
	known.saved = current
	return nil
}

// updateFiles makes each new file durable before it removes the one that it replaces.
func (known *KnownOrigins) updateFiles(files []originFile, current *catalogOrigins) (failure error) {
	lastHours := map[string]int64{}
	for _, file := range files {
		lastHours[file.origin] = max(lastHours[file.origin], file.lastHour)
	}
	for _, origin := range slices.Sorted(maps.Keys(current.LastHoursByOrigin)) {
		added := originFile{origin: origin, lastHour: current.LastHoursByOrigin[origin]}
		if lastHour, isStored := lastHours[origin]; !isStored || lastHour < added.lastHour {
			failure, lastHours[origin] = cmp.Or(failure, createEmptyFile(known.disk, added.formatName())), added.lastHour
		}
	}
	if failure = cmp.Or(failure, known.disk.Sync()); failure != nil {
		return failure
	}
	for _, file := range files {
		if file.lastHour < max(lastHours[file.origin], current.FirstHour) {
			failure = cmp.Or(failure, known.disk.Remove(file.formatName()))
		}
	}
	return failure
}

// Origins is the union of the workers' KnownOrigins.
type Origins struct {
	sorted []string
	// isComplete is true if every worker still has its disk, which has been in use since before the metadata lost writes.
	// Otherwise the remaining workers may have been down while the others stored objects.
	isComplete bool
}

// FetchOrigins fails unless every worker answers.
func FetchOrigins(environment *state.Environment, snapshot *state.Snapshot) (Origins, error) {
	nodes := listWorkerNodes(snapshot)
	lists, failures := fetchLists(environment, snapshot, nodes, transport.MethodListKnownOrigins, struct{}{})
	knownIDs, idFailures := fetchLists(environment, snapshot, nodes, transport.MethodListKnownWorkers, false)
	for index, node := range nodes {
		if err := cmp.Or(failures[index], idFailures[index]); err != nil {
			return Origins{}, wrapAbsentWorkerError(node.ID, err)
		}
	}
	hasEmptyDisk := slices.ContainsFunc(lists, func(list []string) bool { return len(list) == 0 })
	hasRemovedWorker := slices.ContainsFunc(slices.Concat(knownIDs...), func(id string) bool {
		node := snapshot.FindNode(id)
		return node == nil || !node.HasRole(state.RoleWorker)
	})
	sorted := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	return Origins{sorted: sorted, isComplete: !hasEmptyDisk && !hasRemovedWorker}, nil
}

func (origins Origins) listBucketDirectories() (directories []string) {
	for _, origin := range origins.sorted {
		if directory, isBucket := strings.CutPrefix(origin, bucketOriginPrefix); isBucket {
			directories = append(directories, directory)
		}
	}
	return directories
}

// IsFromCopy reports whether the uploaded object is certainly from a copy of the cluster, which shares its directory.
func (origins Origins) IsFromCopy(uploaded *state.Object) bool {
	writerID := state.ParseWriterID(uploaded.Name)
	_, isKnown := slices.BinarySearch(origins.sorted, writerOriginPrefix+writerID)
	return writerID != "" && origins.isComplete && !isKnown
}

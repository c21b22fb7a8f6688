package backup

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/store"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// clusterIDKey holds a random string from the cluster's first backup or restore on.
const clusterIDKey = state.RootPrefix + "backup/cluster-id"

// logConversionVersion changes with the result of decide.ConvertLogs. Otherwise an update would keep the file that an
// earlier release made of the same log objects, and describe it as if this one had.
const logConversionVersion = "3"

// maxWriteBytes limits each write of a file's data, so that a slow client meets the output's deadline per write.
const maxWriteBytes = 256 << 10

// WriteSnapshot writes a tar archive of the current backup's files, except the objects that the client has.
// The last file is the manifest, or else holds the failure. After an error, output has received nothing.
func (service *Service) WriteSnapshot(request api.BackupRequest, output io.Writer) error {
	snapshot, err := service.ReadSnapshot(state.CollectionLog.Range())
	if err != nil {
		return err
	}
	defer service.Objects.PinSnapshot(snapshot.Revision)()
	if snapshot.IsRestoring() {
		return api.NewConflictError(errors.New("a restore into this cluster has not finished: repeat `spanfold restore` first"))
	}
	var singleSpanBlocks []meta.Range // For decide.SelectCounts.
	for partition := range snapshot.Settings.PartitionCount {
		singleSpanBlocks = append(singleSpanBlocks, state.CollectionBlocks.SelectPartition(partition).SelectSingleSpanBlocks())
	}
	if snapshot, err = snapshot.ReadObjects(service.Environment.Meta, singleSpanBlocks...); err != nil {
		return err
	}
	catalog, err := readCatalog(service.Environment.Meta, snapshot)
	if err != nil {
		return err
	}
	manifest, err := service.buildManifest(snapshot)
	if err != nil {
		return err
	}
	if request.ClusterID != "" && request.ClusterID != manifest.ClusterID {
		return api.NewConflictError(fmt.Errorf("the directory holds a backup of cluster %.32q, which a backup of cluster %q would delete: use another directory", request.ClusterID, manifest.ClusterID))
	}
	manifest.HistoryID, err = service.extendHistory(request.HistoryID, meta.Revision(request.Revision))
	if err != nil {
		return err
	}
	writer := snapshotWriter{objects: service.Objects, archive: tar.NewWriter(output), manifest: manifest, isPresent: newPresenceTest(request)}
	if err := writer.writeFiles(snapshot, catalog); err != nil {
		service.Environment.Logger.Warn("a backup has failed", "error", errors.Join(err, writer.writeFile(failureFileName, []byte(err.Error()), nil)))
	}
	return nil
}

// buildManifest returns a manifest without entries.
func (service *Service) buildManifest(snapshot *state.Snapshot) (*Manifest, error) {
	clusterID, idErr := service.getOrCreateClusterID()
	ruleSets, rulesErr := ruleset.SaveSets(ruleset.IncludeArchives(service.Environment.Meta, service.Objects), snapshot.Schedule)
	rejections, rejectionsErr := store.ReadRejections(service.Environment.Meta)
	outages, outagesErr := state.ReadSealedOutages(service.Environment.Meta)
	sealedBefore, stored := snapshot.FindFinalizedBoundary(), snapshot.FindWatermark(state.KindStore)
	maps.DeleteFunc(rejections.ByWindow, func(window int64, _ uint64) bool { return window >= sealedBefore })
	return &Manifest{
		ClusterID: clusterID, Revision: snapshot.Revision, ClusterTime: snapshot.Coordinator.ClusterTime, Settings: snapshot.Settings.GetConfigured(),
		ClusterVersion: snapshot.ActiveVersion.Version, Layout: snapshot.Settings.GetChange().Layout,
		SampleRatios: &SampleRatios{Initial: snapshot.Settings.GetChange().Initial.SampleRatio, Lowest: snapshot.FindLowestSampleRatio(math.MaxInt64)},
		SealedBefore: sealedBefore, StoredBefore: stored.CoveredTime, StoredCut: stored.Cut,
		Gaps: snapshot.ListGaps(), LastWindow: snapshot.FindLastDecidedWindow(),
		Losses:             slices.Concat(snapshot.Losses, snapshot.BlockLosses),
		RejectedSpanCounts: rejections.ByWindow, RuleSets: ruleSets, LastExpiredWindowEnd: snapshot.FindLastExpiredWindowEnd(),
		IndexedSince: decide.FindIndexedSince(snapshot), Outages: outages, TraceExpiry: snapshot.FindTraceExpiry(),
	}, errors.Join(idErr, rulesErr, rejectionsErr, outagesErr)
}

func (service *Service) getOrCreateClusterID() (string, error) {
	environment := service.Environment
	return state.GetOrCreateID(environment.Meta, clusterIDKey, environment.Scheduler.GenerateRandom())
}

type snapshotWriter struct {
	objects   *object.Client
	archive   *tar.Writer
	manifest  *Manifest
	encoder   manifestEncoder
	isPresent func(name string) bool
}

func (writer *snapshotWriter) readObject(stored *state.Object) ([]byte, error) {
	return writer.objects.Read(stored, 0, stored.Size)
}

func (writer *snapshotWriter) writeFiles(snapshot *state.Snapshot, catalog *spool) error {
	for partition := range snapshot.Settings.PartitionCount {
		if err := writer.addLoggedTraces(snapshot, partition); err != nil {
			return err
		}
	}
	if err := catalog.visitChunks(writer.addCatalogChunk); err != nil {
		return err
	}
	size, writeManifest, err := writer.encoder.encodeFile(*writer.manifest)
	if err == nil {
		err = writer.writeFileWith(ManifestFileName, size, writeManifest)
	}
	if err != nil {
		return err
	}
	return writer.archive.Close()
}

func (writer *snapshotWriter) addCatalogChunk(chunk []byte) error {
	objects, err := decodeObjects(chunk)
	for index := 0; err == nil && index < len(objects); index++ {
		stored := objects[index]
		err = writer.addObject(Entry{Name: stored.Name, Contents: stored.Contents}, func() ([]byte, error) { return writer.readObject(stored) })
	}
	return err
}

// addLoggedTraces adds the traces in decide's memory, as one more object each of the archive, the span counts and
// the folded index. The first and last log object and the counted traces determine their contents, and so their names.
func (writer *snapshotWriter) addLoggedTraces(snapshot *state.Snapshot, partition int) error {
	cursor := cmp.Or(snapshot.FindDecideCursor(partition), &state.DecideCursor{})
	logs, layout := snapshot.ListLogs(partition, cursor), snapshot.Settings.GetLayout().SelectPrefix(cursor.SplitCount)
	if len(logs) == 0 || cursor.IsDerived {
		return nil
	}
	counted := decide.SelectCounts(snapshot, partition)
	newEntry := func(collection state.Collection) Entry {
		inputs := logs[0].Name + logs[len(logs)-1].Name + logConversionVersion
		if collection != state.CollectionArchive && counted != (decide.CountSelection{}) {
			inputs += fmt.Sprint(counted)
		}
		contents := decide.BuildExpiryContents(collection, &snapshot.Coordinator, 0)
		if contents.SplitCount = layout.CountSplits(); contents.SplitCount > 0 {
			inputs += fmt.Sprint(layout)
		}
		hash := xxh3.HashString(inputs)
		return Entry{
			Name:     state.FormatObjectName(collection.SelectPartition(partition), state.Guard{Record: "log"}, hash),
			Contents: contents,
		}
	}
	convertLogs := sync.OnceValues(func() (decide.ConvertedLogs, error) {
		return decide.ConvertLogs(logs, layout.GetHashRange(partition), writer.readObject, snapshot.Settings.GetChange().Initial.SampleRatio, counted)
	})
	err := writer.addObject(newEntry(state.CollectionArchive), func() ([]byte, error) {
		converted, err := convertLogs()
		return converted.Archive, err
	})
	if err != nil {
		return err
	}
	if counted != (decide.CountSelection{}) {
		err = writer.addObject(newEntry(state.CollectionCounts), func() ([]byte, error) {
			converted, err := convertLogs()
			return converted.Counts, err
		})
	}
	if err != nil {
		return err
	}
	return writer.addObject(newEntry(state.CollectionFolded), func() ([]byte, error) {
		converted, err := convertLogs()
		return converted.Folded, err
	})
}

func (writer *snapshotWriter) addObject(entry Entry, readData func() ([]byte, error)) error {
	if !writer.isPresent(entry.Name) {
		data, err := readData()
		if err != nil || len(data) == 0 {
			return err
		}
		if err := writer.writeFile(entry.FormatPath(), data, object.EncodeChecksums(entry.Name, data)); err != nil {
			return err
		}
	}
	writer.encoder.addEntry(entry)
	return nil
}

func (writer *snapshotWriter) writeFile(path string, data, checksums []byte) error {
	return writer.writeFileWith(path, int64(len(data)+len(checksums)), func(output io.Writer) error {
		if err := writeInParts(output, data); err != nil {
			return err
		}
		return writeInParts(output, checksums)
	})
}

func (writer *snapshotWriter) writeFileWith(path string, size int64, writeData func(io.Writer) error) error {
	if size > MaxFileBytes {
		return fmt.Errorf("%s has %d bytes, above the limit of %d for a file of a backup", path, size, MaxFileBytes)
	}
	if err := writer.archive.WriteHeader(&tar.Header{Name: path, Size: size, Mode: 0o600}); err != nil {
		return err
	}
	if err := writeData(writer.archive); err != nil {
		return err
	}
	return writer.archive.Flush()
}

func writeInParts(output io.Writer, data []byte) error {
	for part := range slices.Chunk(data, maxWriteBytes) {
		if _, err := output.Write(part); err != nil {
			return err
		}
	}
	return nil
}

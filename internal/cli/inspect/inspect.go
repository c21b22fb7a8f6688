package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node/nodeid"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// Report is the outcome for one file.
type Report struct {
	Path        string `json:"file"`
	Format      string `json:"format"`
	Bytes       int64  `json:"bytes"`
	RecordCount int    `json:"record_count"`
	// Error is empty unless the file is corrupt, unreadable or missing.
	Error string `json:"error,omitempty"`
	// Offset is the start of the corrupt chunk, record or section.
	Offset *int64 `json:"offset,omitempty"`
	// Note describes bytes that could not be verified, but that an intact file may have.
	Note string `json:"note,omitempty"`
}

// Record is one span, row, trace state or key of a file.
type Record struct {
	Path string `json:"file"`
	// Offset is the start of the stream record, section or table that holds the value.
	Offset int64  `json:"offset"`
	Type   string `json:"type"`
	Value  any    `json:"value"`
}

// Visitor receives the output of Run.
type Visitor struct {
	VisitReport func(Report)
	// VisitRecord is nil unless the records are dumped. Its argument is valid until it returns.
	VisitRecord func(Record)
}

// inspection holds what is known about all files, because some are interpreted with the help of others.
type inspection struct {
	Visitor
	sizes    map[string]int64 // By path.
	versions map[rules.Version]*rules.Rule
	// catalogs holds the newest metadata of the nodes in each parent directory of data directories.
	catalogs map[string]*catalog
	// nodeIDs holds the ID of each inspected data directory, by path.
	nodeIDs map[string]string
	// extentStarts holds the ascending start positions of the extents of each copy of a stream.
	extentStarts map[streamCopy][]int64
	// storedRanges holds the extents and parts of each copy of a stream.
	storedRanges map[streamCopy][]storedRange
	// requiredBy maps the path of an object's file to the path of the manifest or database that lists it.
	requiredBy map[string]string
	// etcdDirectories holds the path of each generation's data directory.
	etcdDirectories []string
	// failedPaths holds the files whose reports have an error.
	failedPaths []string
	// losses holds the records, of all inspected files, that say which windows may lack spans.
	losses state.Snapshot
}

// fileReader reads one file.
type fileReader struct {
	*inspection
	report       Report
	recordReader digest.RecordReader
	chainReaders map[state.StreamID]*chainReader
	lastRuleSet  []*rules.Rule
}

type format struct {
	name string
	read func(*fileReader) error
	// isMetadata is true for the formats that must be read before the others.
	isMetadata bool
}

func newSingleRecordFormat(name string, verifyFile func(path string) error) format {
	return format{name: name, read: func(reader *fileReader) error { return verifyFile(reader.report.Path) }}
}

// detectFormat returns the zero value for a file that holds no data, such as a log, a lock or a temporary file.
func detectFormat(path string) format {
	fileName, directoryName, extension := filepath.Base(path), filepath.Base(filepath.Dir(path)), filepath.Ext(path)
	_, isObject := state.ParseObjectGuard(strings.TrimSuffix(fileName, extension))
	switch {
	case extension == ".tmp":
		return format{}
	case fileName == backup.ManifestFileName:
		return format{name: "backup manifest", read: (*fileReader).readManifest, isMetadata: true}
	case fileName == "db":
		return format{name: "etcd database", read: (*fileReader).readDatabase, isMetadata: true}
	case extension == ".wal":
		return format{name: "etcd log", read: (*fileReader).readEtcdLog}
	case extension == ".snap":
		return format{name: "etcd snapshot", read: (*fileReader).readEtcdSnapshot}
	case fileName == member.RosterFileName:
		return format{name: "etcd members", read: (*fileReader).readRoster}
	case fileName == nodeid.FileName:
		return newSingleRecordFormat("node ID", member.VerifyChecksummedFile)
	case fileName == clusterid.FileName:
		return newSingleRecordFormat("cluster ID", clusterid.VerifyFile)
	case member.IsChecksummedFile(fileName):
		return newSingleRecordFormat("etcd "+strings.TrimSuffix(fileName, "-v1"), member.VerifyChecksummedFile)
	case stream.IsSegmentName(fileName) || directoryName == "streams":
		return format{name: "stream segment", read: (*fileReader).readSegment}
	case (isObject && strings.HasPrefix(extension, ".v")) || fileName == object.BucketMarkerFileName:
		collection, _, _ := strings.Cut(fileName, ".")
		return format{name: collection + " object", read: (*fileReader).readObject}
	}
	return format{}
}

// Run reports on each file of a known format at or below root. A corrupt file is a Report, not an error.
func Run(ctx context.Context, root string, visitor Visitor) error {
	running := &inspection{
		Visitor: visitor, sizes: map[string]int64{}, versions: map[rules.Version]*rules.Rule{},
		catalogs: map[string]*catalog{}, extentStarts: map[streamCopy][]int64{}, requiredBy: map[string]string{},
		storedRanges: map[streamCopy][]storedRange{},
		losses:       state.Snapshot{Settings: state.Settings{Window: time.Second}}, // In case the settings are corrupt.
	}
	paths, err := running.listFiles(root)
	if err != nil {
		return err
	}
	if len(paths)+len(running.requiredBy)+len(running.etcdDirectories) == 0 {
		return fmt.Errorf("%s holds no file of a known format: expected a data directory, a backup, or a part of one", root)
	}
	for _, path := range paths {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		running.inspectFile(path)
	}
	running.reportDamagedEtcdDirectories()
	running.reportMissingLogs(paths)
	running.reportMissingFiles()
	return nil
}

// listFiles returns the files of a known format, metadata first.
func (inspection *inspection) listFiles(root string) ([]string, error) {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return nil, err
	}
	inspection.nodeIDs = map[string]string{}
	var metadataPaths, dataPaths []string
	err = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.IsDir() && member.IsEtcdDirectory(info.Name()) {
			inspection.etcdDirectories = append(inspection.etcdDirectories, path)
		}
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		inspection.sizes[path] = info.Size()
		inspection.indexSegment(path)
		inspection.indexPart(path)
		switch detected := detectFormat(path); {
		case info.Name() == platform.LockFileName:
			directory := filepath.Dir(path)
			id, err := nodeid.ReadID(directory)
			inspection.nodeIDs[directory] = cmp.Or(id, filepath.Base(directory)) // Release 0.1.0 wrote no ID.
			return cmp.Or(checkUnlocked(path), err)
		case info.Name() == backup.MarkerFileName:
			inspection.requiredBy[filepath.Join(filepath.Dir(path), backup.ManifestFileName)] = path
		case detected.isMetadata:
			metadataPaths = append(metadataPaths, path)
		case detected.read != nil:
			dataPaths = append(dataPaths, path)
		}
		return nil
	})
	return slices.Concat(metadataPaths, dataPaths), err
}

func checkUnlocked(lockPath string) error {
	lock, err := fileutil.TryLockFile(lockPath, os.O_RDWR, 0)
	if err == nil {
		return lock.Close()
	}
	if errors.Is(err, fileutil.ErrLocked) {
		return fmt.Errorf("%s belongs to a running node, whose files change while they are read: stop it first", filepath.Dir(lockPath))
	}
	return nil // The file may be on a read-only filesystem.
}

func (inspection *inspection) inspectFile(path string) {
	detected := detectFormat(path)
	reader := &fileReader{inspection: inspection, report: Report{Path: path, Format: detected.name, Bytes: inspection.sizes[path]}}
	if err := reader.readWithRecovery(detected); err != nil {
		reader.report.Error, inspection.failedPaths = err.Error(), append(inspection.failedPaths, path)
		if corruption, isCorruption := errors.AsType[*codec.CorruptionError](err); isCorruption {
			reader.report.Offset = &corruption.Offset
		}
	}
	inspection.VisitReport(reader.report)
}

// readWithRecovery converts a panic to an error, because etcd's readers panic on some invalid input.
func (reader *fileReader) readWithRecovery(detected format) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = codec.WrapCorruption(0, fmt.Errorf("the reader has panicked: %v", cause))
		}
	}()
	return detected.read(reader)
}

func (reader *fileReader) isDumping() bool { return reader.VisitRecord != nil }

func (reader *fileReader) addRecord(offset int64, recordType string, value any) {
	if reader.report.RecordCount++; reader.isDumping() {
		reader.VisitRecord(Record{Path: reader.report.Path, Offset: offset, Type: recordType, Value: value})
	}
}

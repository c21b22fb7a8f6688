package inspect

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/export/counter"
	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
)

func (reader *fileReader) readObject() error {
	path := reader.report.Path
	name, hasKnownVersion := object.ParseFileName(filepath.Base(path))
	if !hasKnownVersion {
		return fmt.Errorf("the format version is %q, expected %q", filepath.Ext(path), object.FormatFileName(""))
	}
	file, err := os.ReadFile(path)
	if err != nil || filepath.Base(path) == object.BucketMarkerFileName { // The marker has no checksum.
		return err
	}
	decodeFile := object.DecodeFile
	if uploadedName, _, isUploaded := object.ParseUploadedFileName(filepath.Base(path)); isUploaded {
		name, decodeFile = uploadedName, object.DecodeUploadedFile
	}
	data, err := decodeFile(name, file)
	if err != nil {
		return err
	}
	return reader.readObjectData(name, data)
}

func (reader *fileReader) readObjectData(name string, data []byte) error {
	addState := func(stored decide.StoredState) { reader.addRecord(0, "trace_state", stored) }
	collection, _, _ := strings.Cut(name, ".")
	switch state.Collection(collection) {
	case state.CollectionStreams:
		id, start, _ := state.ParsePartName(name) // A name without the start is from before chains.
		records, err := stream.DecodePart(start, data)
		return cmp.Or(err, reader.readRecords(id, records, start))
	case state.CollectionOutputs:
		return reader.readOutput(data)
	case state.CollectionRules:
		return codec.WrapCorruption(0, reader.readRuleArchive(data))
	case state.CollectionLog:
		return codec.WrapCorruption(0, decide.ScanLog(data, addState))
	case state.CollectionFuture:
		return codec.WrapCorruption(0, decide.ScanFutureObject(data, func(window int64, key [3]uint32) {
			reader.addRecord(0, "span_identity", map[string]any{"window": window, "identity": key})
		}))
	case state.CollectionArchive:
		return codec.WrapCorruption(0, decide.ScanArchive(data, addState))
	case state.CollectionFolded:
		return reader.readFingerprints(data)
	case state.CollectionCounts:
		addCount := func(count decide.ForgottenCount) { reader.addRecord(0, "span_count", count) }
		return codec.WrapCorruption(0, decide.ScanSpanCounts(data, addCount))
	case state.CollectionDeferred:
		return reader.readSections(name, data, reader.readDeferred)
	case state.CollectionBlocks:
		return codec.WrapCorruption(0, reader.readBlock(0, data))
	case state.CollectionTuples:
		return reader.readSections(name, data, reader.readTuples)
	case state.CollectionRuns, state.CollectionJoined, state.CollectionJoinRuns:
		return reader.readSections(name, data, reader.readRun)
	case state.CollectionShards:
		return codec.WrapCorruption(0, reader.readShard(data))
	case state.CollectionCounters:
		return reader.readSections(name, data, func(_ int64, table []byte, _ int64) error {
			return counter.ScanTable(name, table, func(record counter.Record) { reader.addRecord(0, "counter_row", record) })
		})
	case state.CollectionResults, state.CollectionProvisional:
		return codec.WrapCorruption(0, reader.readResults(data))
	}
	return fmt.Errorf("collection %q is unknown", collection)
}

func (reader *fileReader) readFingerprints(data []byte) error {
	type record struct {
		Fingerprint uint64 `json:"fingerprint"`
	}
	return fingerprint.ScanUnion([]fingerprint.Set{fingerprint.OpenBytes(data)}, func(values []uint64) error {
		for _, value := range values {
			reader.addRecord(0, "folded_trace", record{Fingerprint: value})
		}
		return nil
	})
}

func (reader *fileReader) readOutput(data []byte) error {
	return task.ScanItems(data, func(offset int64, item task.Item) error {
		if item.Time == 0 {
			return reader.readKeptSpans(offset, item.Data)
		}
		if item.Time < 0 {
			return reader.readTuples(offset, item.Data, -item.Time)
		}
		// Only a run has a table's footer. The output's record also says so, but it is deleted before the file.
		if _, err := sortedtable.OpenBytes(item.Data); err == nil {
			return reader.readRun(offset, item.Data, item.Time)
		}
		return reader.readDeferredSpans(offset, item.Data, item.Time)
	})
}

// readSections reads an object whose layout only its catalog entry describes.
func (reader *fileReader) readSections(name string, data []byte, readSection func(offset int64, data []byte, time int64) error) error {
	var stored *state.Object
	for _, loaded := range reader.catalogs {
		stored = cmp.Or(stored, loaded.objects[name])
	}
	if stored == nil {
		reader.report.Note = "only its checksums were verified, because no inspected catalog lists its sections"
		return nil
	}
	if stored.Size != int64(len(data)) {
		return codec.WrapCorruption(int64(len(data)), fmt.Errorf("the object has %d bytes, expected %d", len(data), stored.Size))
	}
	for _, section := range stored.Sections {
		if err := readSection(section.Offset, data[section.Offset:][:section.Size], section.Time); err != nil {
			return codec.WrapCorruption(section.Offset, err)
		}
	}
	return nil
}

func (reader *fileReader) readTuples(offset int64, data []byte, window int64) error {
	return neighborhood.ScanTable(data, window, func(record neighborhood.Record) { reader.addRecord(offset, "tuple_group", record) })
}

func (reader *fileReader) readDeferred(offset int64, data []byte, window int64) error {
	for decoder := codec.NewDecoder(data); decoder.HasMore(); {
		if err := reader.readDeferredSpans(offset, decoder.ReadBytes(), window); err != nil {
			return err
		}
	}
	return nil
}

package inspect

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A stream record may extend the dictionary of earlier ones, which may be in another file of its directory.

var errNoEarlierRecord = errors.New("no file has a valid earlier record of the chain")

// storedRange says that the file at path has the records from start on.
type storedRange struct {
	path  string
	start int64
	// extent is nil for a part, whose end is unknown until it is read.
	extent *stream.Extent
}

func (inspection *inspection) indexPart(path string) {
	name, _ := object.ParseFileName(filepath.Base(path))
	if id, start, isPart := state.ParsePartName(name); isPart {
		key := streamCopy{directory: filepath.Dir(path), id: id}
		inspection.storedRanges[key] = append(inspection.storedRanges[key], storedRange{path: path, start: start})
	}
}

// readData returns nothing after an error, which the report of that file has.
func (stored storedRange) readData() []byte {
	if stored.extent == nil {
		name, _ := object.ParseFileName(filepath.Base(stored.path))
		file, _ := os.ReadFile(stored.path)
		data, _ := object.DecodeFile(name, file)
		return data
	}
	file, err := os.Open(stored.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, stored.extent.End-stored.start)
	byteCount, _ := file.ReadAt(data, stored.extent.Offset)
	return data[:byteCount]
}

func (reader *fileReader) readEarlierRecords(positions stream.Range) (stream.Records, error) {
	for _, stored := range reader.storedRanges[streamCopy{directory: filepath.Dir(reader.report.Path), id: positions.ID}] {
		if stored.start > positions.Start || stored.extent != nil && stored.extent.End <= positions.Start {
			continue
		}
		data := stored.readData()
		data = data[:min(positions.End-stored.start, int64(len(data)))]
		data = data[min(positions.Start-stored.start, int64(len(data))):]
		if records := stream.DecodeValidRecords(positions.ID, positions.Start, data); records.End() > positions.Start {
			return records, nil
		}
	}
	return stream.Records{}, errNoEarlierRecord
}

// chainReader reads the records of one stream in one file.
type chainReader struct {
	digest.StreamReader
	// incompleteEnd is the start of the latest chain that lacks a record plus 1, or 0.
	incompleteEnd int64
}

// readStreamRecord only counts the spans of a record whose chain lacks an earlier one, as it does once that is freed.
func (reader *fileReader) readStreamRecord(id state.StreamID, position, offset int64, payload []byte) error {
	if reader.chainReaders == nil {
		reader.chainReaders = map[state.StreamID]*chainReader{}
	}
	chains := reader.chainReaders[id]
	if chains == nil {
		chains = &chainReader{StreamReader: digest.StreamReader{ReadRecords: reader.readEarlierRecords}}
		reader.chainReaders[id] = chains
	}
	if start, _ := digest.FindChainStart(position, payload); start >= chains.incompleteEnd {
		spans := digest.NewSpans()
		err := chains.ReadSpans(id, position, payload, spans, nil)
		if err == nil {
			return reader.addSpans(offset, spans)
		}
		if !errors.Is(err, errNoEarlierRecord) {
			return err
		}
		chains.incompleteEnd = start + 1
	}
	if reader.report.Note == "" {
		reader.report.Note = "only the checksums and IDs of some records were read, because they extend the dictionary " +
			"of earlier ones that are reduced, or in no inspected file"
	}
	return reader.recordReader.VisitDigests(payload, func(*digest.Digest) { reader.report.RecordCount++ })
}

package digest

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

// FetchHeldSpans appends to spans those of one trace in the first record of each of records, which are ranges of one
// stream. A node that has the stream selects them, so only they cross the network.
func (server *Server) FetchHeldSpans(targets []string, id otlp.TraceID, records []stream.Range, spans *Spans) error {
	request := id[:]
	for _, record := range records {
		request = record.AppendEncoded(request)
	}
	response, err := server.callAny(targets, transport.MethodGetHeldSpans, request, true)
	var reader RecordReader
	for decoder := codec.NewDecoder(response); err == nil && decoder.HasMore(); {
		err = reader.ReadSpans(decoder.ReadBytes(), spans)
	}
	return err
}

func (server *Server) handleHeldSpans(request []byte) (response []byte, err error) {
	var id otlp.TraceID
	decoder := codec.NewDecoder(request)
	copy(id[:], decoder.ReadFixed(uint64(len(id))))
	recordReader := server.takeHeldSpanReader()
	defer server.returnHeldSpanReader(recordReader)
	var recordWriter RecordWriter
	var selectTrace SpanSelector = func(rows []spanbatch.Row, _ []Admission) (indexes []uint32, _ error) {
		for index := range rows {
			if rows[index].TraceID == id {
				indexes = append(indexes, uint32(index))
			}
		}
		return indexes, nil
	}
	streamReader, spans := server.streams.NewReader(), NewSpans()
	for ; decoder.HasMore(); spans.Reset() {
		positions := stream.DecodeRange(&decoder)
		records, err := streamReader.Read(positions)
		for position, payload := range records.All() {
			err = recordReader.ReadSpans(positions.ID, position, payload, spans, selectTrace)
			break
		}
		if err != nil {
			return nil, err
		}
		var rowIndexes []uint32
		for index := range spans.Batch.Rows {
			rowIndexes = append(rowIndexes, uint32(index))
		}
		windowSeconds := server.environment.Settings.WindowSeconds()
		response = codec.AppendBytes(response, recordWriter.AppendRecord(nil, spans, rowIndexes, windowSeconds))
	}
	return response, decoder.Err()
}

// takeHeldSpanReader reuses the reader of a recent lookup, because allocating the memory for a chain costs as much as
// decoding it. Its decoded chain saves disk reads, so a sync.Pool would make a simulation irreproducible.
func (server *Server) takeHeldSpanReader() (reader *StreamReader) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if reader, server.heldSpanReader = server.heldSpanReader, nil; reader == nil {
		reader = &StreamReader{ReadRecords: server.streams.NewReader().Read, Cache: &server.Chains}
	}
	return reader
}

func (server *Server) returnHeldSpanReader(reader *StreamReader) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.heldSpanReader, server.heldSpanReaderUsedAt = reader, server.environment.Scheduler.Uptime()
}

package digest

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// The records of a stream.Chain share one dictionary: each holds only the columns and values that are new in it.
// Their flags and identities do not depend on the chain, so neither do their digests. See journal/long-dictionaries.md.
const (
	// standaloneMarker replaces the chainLink in a record that has no chain.
	standaloneMarker = 0

	// A longer chain saves few further bytes, and a reader that starts within it must decode more earlier records.
	maxChainDuration   = 10 * time.Second
	maxChainBatchBytes = 8 << 20
	// Keys that never repeat must not use up the columns of a batch.
	maxChainColumnCount = 8 << 10
)

// chainLink locates a record in its chain.
type chainLink struct {
	// firstRow counts the spans of the earlier records. If it is 0, the record begins the chain, and start is 0.
	firstRow int
	start    int64
	// checksum covers the earlier records' payloads, and so identifies the dictionary that this record extends.
	checksum uint32
	// envelopeBytes is at least the size of the distinct resources and scopes of the record's spans.
	envelopeBytes int
}

func (link *chainLink) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendVarints(buffer, int64(link.firstRow)+1, link.start, int64(link.envelopeBytes))
	return binary.LittleEndian.AppendUint32(buffer, link.checksum)
}

// splitChainLink reads the version and the link of a record, and returns the decoder of the remaining bytes.
func splitChainLink(payload []byte) (link chainLink, rest codec.Decoder, isChained bool) {
	rest = codec.NewDecoder(payload)
	if rest.ReadVersion(unlinkedRecordVersion, recordVersion) != recordVersion {
		return link, rest, false
	}
	firstRowNumber := rest.ReadVarint()
	if firstRowNumber == standaloneMarker {
		return link, rest, false
	}
	link.firstRow, link.start, link.envelopeBytes = int(firstRowNumber-1), rest.ReadVarint(), int(rest.ReadVarint())
	if checksum := rest.ReadFixed(4); checksum != nil {
		link.checksum = binary.LittleEndian.Uint32(checksum)
	}
	return link, rest, true
}

// FindChainStart returns the position of the first record of the chain of the record at position, if it has one.
func FindChainStart(position int64, payload []byte) (start int64, isChained bool) {
	link, _, isChained := splitChainLink(payload)
	if link.firstRow == 0 {
		return position, isChained
	}
	return link.start, true
}

// EstimateStandaloneBytes returns the size of payload with the values that many of its spans may share.
func EstimateStandaloneBytes(payload []byte) int {
	link, _, _ := splitChainLink(payload)
	return len(payload) + max(link.envelopeBytes, 0)
}

// ChainSpans holds the spans of the current chain. One goroutine at a time appends to it.
type ChainSpans struct {
	*Spans
	chain     *stream.Chain
	startedAt time.Duration
	// takenCount spans belong to earlier records.
	takenCount int
}

// BeginRecord precedes the spans of each record. It begins a new chain if the current one is full, old or ended.
func (spans *ChainSpans) BeginRecord(uptime time.Duration) {
	switch {
	case spans.Spans == nil:
		spans.Spans = NewSpans()
	case spans.chain.IsEnded() || uptime-spans.startedAt >= maxChainDuration ||
		spans.Batch.Size() >= maxChainBatchBytes || spans.Batch.ColumnCount() >= maxChainColumnCount:
		spans.Batch.Detach()
		spans.Admissions, spans.policyTable = make([]Admission, 0, cap(spans.Batch.Rows)), policyTable{}
	default:
		return
	}
	spans.chain, spans.startedAt, spans.takenCount = new(stream.Chain), uptime, 0
}

// Increment is the spans of one record of a chain. It is read-only.
type Increment struct {
	Chain *stream.Chain
	// The record's spans are those of Spans from FirstRow on.
	Spans    Spans
	FirstRow int
}

// TakeIncrement returns the spans since the previous call, of which there must be one.
func (spans *ChainSpans) TakeIncrement() *Increment {
	view := Spans{Batch: spans.Batch.NewView(), Admissions: spans.Admissions, policyTable: policyTable{policies: spans.policies}}
	taken := &Increment{Chain: spans.chain, Spans: view, FirstRow: spans.takenCount}
	spans.takenCount = len(spans.Admissions)
	return taken
}

// ChainWriter encodes chained records. The zero value is usable, and it is not safe for concurrent use.
type ChainWriter struct {
	head     RecordWriter
	encoder  spanbatch.IncrementEncoder
	checksum uint32
}

// AppendRecord appends the record of increment, whose rows have the given indexes. Unless that begins its chain, the
// previous call must have encoded its predecessor, and a stream must have enqueued that.
func (writer *ChainWriter) AppendRecord(buffer []byte, increment *Increment, indexes []uint32, windowSeconds int64) []byte {
	batch, start := increment.Spans.Batch, len(buffer)
	link := chainLink{firstRow: increment.FirstRow}
	if link.firstRow > 0 {
		link.start, link.checksum = increment.Chain.Start, writer.checksum
		link.envelopeBytes = measureEnvelopes(batch, batch.Rows[link.firstRow:])
	}
	buffer = writer.head.appendHead(link.appendEncoded(append(buffer, recordVersion)), &increment.Spans, indexes, windowSeconds)
	buffer = writer.encoder.AppendIncrement(buffer, batch, link.firstRow)
	writer.checksum = crc32.Update(link.checksum, codec.CRCTable, buffer[start:])
	return buffer
}

func measureEnvelopes(batch *spanbatch.Batch, rows []spanbatch.Row) (byteCount int) {
	resource, scope := ^spanbatch.Code(0), ^spanbatch.Code(0)
	for index := range rows {
		row := &rows[index]
		if row.Resource != resource {
			resource = row.Resource
			byteCount += len(batch.GetValue(resource))
		}
		if code := batch.GetScope(row); code != scope {
			scope = code
			byteCount += len(batch.GetValue(scope))
		}
	}
	return byteCount
}

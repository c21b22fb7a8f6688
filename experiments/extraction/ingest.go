// Package extraction compares scanning a held request again at reduce with extracting its rule
// inputs or matches at ingest. Every design shares the product's record, evaluator, aggregation table
// and block builder. Admission, keep rules and I/O are omitted. See journal/ingest-extraction.md.
package extraction

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules/match"
)

const recordVersion = 1

// Extractor encodes what reduce needs of each span. It is bound to one rule set.
type Extractor interface {
	AppendSpan(extract []byte, span *otlp.Span) []byte
	// ReadMatches consumes one span of an extract. The result is valid until the next call.
	ReadMatches(extract *codec.Decoder, traceID otlp.TraceID) []match.Match
}

// Design configures an Ingester or a Reducer.
type Design struct {
	Extractor    Extractor // Nil for the product's design, which scans again.
	IsCompressed bool      // The extract is compressed with S2.
	// RuleSetID identifies the rule set. Reduce ignores an extract of any other rule set.
	RuleSetID uint64
}

// Ingester builds records: a version, the rule set ID, the extract, and the product's record.
type Ingester struct {
	Design
	scanner             otlp.Scanner
	record              digest.RecordBuilder
	extract, compressed []byte
}

// AppendRecord validates request and appends its record to buffer.
func (ingester *Ingester) AppendRecord(buffer, request []byte) ([]byte, error) {
	ingester.record.Digests.Reset()
	ingester.extract = ingester.extract[:0]
	if err := ingester.scanner.Validate(request, ingester.addSpan); err != nil {
		return nil, err
	}
	extract := ingester.extract
	if ingester.IsCompressed {
		ingester.compressed = s2.Encode(ingester.compressed[:cap(ingester.compressed)], extract)
		extract = ingester.compressed
	}
	buffer = codec.AppendBytes(binary.AppendUvarint(append(buffer, recordVersion), ingester.RuleSetID), extract)
	// The verdicts are unknown until the hold ends, so the whole request is stored in every design.
	ingester.record.AddRequest(request)
	return ingester.record.Finish(buffer), nil
}

func (ingester *Ingester) addSpan(span *otlp.Span) error {
	entry := digest.Digest{TraceID: span.TraceID, Identity: span.ComputeIdentity(), Window: int64(span.EndUnixNanos/60e9) * 60}
	if span.StatusCode == otlp.StatusCodeError {
		entry.Flags = digest.FlagError
	}
	ingester.record.Digests.Add(&entry)
	if ingester.Extractor != nil {
		ingester.extract = ingester.Extractor.AppendSpan(ingester.extract, span)
	}
	return nil
}

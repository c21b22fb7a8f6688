package extraction

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const partitionCount = 6

// Field numbers that ResourceSpans and ScopeSpans share.
const (
	headerField    = 1 // The resource or the scope.
	childrenField  = 2
	schemaURLField = 3
)

// Reducer converts records to residuals and trace blocks.
type Reducer struct {
	Design
	evaluator        *match.Evaluator
	table            *aggregate.Table
	blocks           *traceblock.Builder
	scanner          otlp.Scanner
	envelope         otlp.Envelope
	request, extract []byte
}

// NewReducer returns a reducer for program, the rule set that design.RuleSetID identifies.
func NewReducer(design Design, program *match.Program) *Reducer {
	return &Reducer{
		Design: design, evaluator: match.NewEvaluator(program), table: aggregate.NewTable(), blocks: traceblock.NewBuilder(partitionCount),
		envelope: otlp.Envelope{Sequence: 1 << 63}, // Disjoint from the sequence numbers of a Scanner.
	}
}

// AddRecord reduces one record. isKept has one verdict per span.
func (reducer *Reducer) AddRecord(payload []byte, isKept []bool) error {
	decoder := codec.NewDecoder(payload)
	decoder.ExpectVersion(recordVersion)
	ruleSetID, extract := decoder.ReadUvarint(), decoder.ReadBytes()
	if err := decoder.Err(); err != nil {
		return err
	}
	record, err := digest.DecodeRecord(decoder.ReadRemaining())
	if err != nil {
		return err
	}
	hasExtract := reducer.Extractor != nil && ruleSetID == reducer.RuleSetID
	if hasExtract {
		if err := reducer.foldExtract(extract, record.Digests, isKept); err != nil || !slices.Contains(isKept, true) {
			return err
		}
	}
	// These records hold one request, which stays in reducer.request.
	if err := record.VisitRequests(&reducer.request, func([]byte) error { return nil }); err != nil {
		return err
	}
	digests := digest.NewDecoder(record.Digests)
	if hasExtract {
		reducer.copyKeptSpans(&digests, isKept)
		return nil
	}
	return reducer.scanner.Scan(reducer.request, func(span *otlp.Span) error {
		digests.Next()
		reducer.foldMatches(reducer.evaluator.Evaluate(span), &digests.Digest, isKept[0])
		if isKept[0] {
			reducer.storeSpan(span, digests.Window)
		}
		isKept = isKept[1:]
		return nil
	})
}

// Flush returns the output of the records added since the last call.
func (reducer *Reducer) Flush() (runs []aggregate.Run, blocks [][]byte) {
	return reducer.table.Flush(partitionCount), reducer.blocks.Finish()
}

func (reducer *Reducer) foldExtract(extract, encodedDigests []byte, isKept []bool) (err error) {
	if reducer.IsCompressed {
		if reducer.extract, err = s2.Decode(reducer.extract, extract); err != nil {
			return err
		}
		extract = reducer.extract
	}
	decoder, digests := codec.NewDecoder(extract), digest.NewDecoder(encodedDigests)
	for index := 0; digests.Next(); index++ {
		reducer.foldMatches(reducer.Extractor.ReadMatches(&decoder, digests.TraceID), &digests.Digest, isKept[index])
	}
	return decoder.Err()
}

func (reducer *Reducer) foldMatches(matches []match.Match, entry *digest.Digest, isKept bool) {
	var options aggregate.FoldOptions
	if isKept {
		options.Exemplar, options.ExemplarIsError = &entry.TraceID, entry.Flags&digest.FlagError != 0
	}
	reducer.table.Fold(reducer.evaluator.Program(), entry.Window, matches, options)
}

func (reducer *Reducer) storeSpan(span *otlp.Span, window int64) {
	reducer.blocks.Add(digest.HashTrace(&span.TraceID).SelectPartition(partitionCount), span, traceblock.ReasonError, window)
}

// copyKeptSpans locates spans by their length prefixes and decodes none of them.
func (reducer *Reducer) copyKeptSpans(digests *digest.Decoder, isKept []bool) {
	envelope := &reducer.envelope
	span := otlp.Span{Envelope: envelope}
	for resourceSpans := range otlp.IterateField(reducer.request, 1) {
		envelope.Resource, envelope.ResourceSchemaURL = readHeader(envelope.Resource[:0], resourceSpans)
		for scopeSpans := range otlp.IterateField(resourceSpans, childrenField) {
			envelope.Scope, envelope.ScopeSchemaURL = readHeader(envelope.Scope[:0], scopeSpans)
			envelope.Sequence++
			for encoded := range otlp.IterateField(scopeSpans, childrenField) {
				if digests.Next(); isKept[0] {
					span.TraceID, span.Encoded = digests.TraceID, encoded
					reducer.storeSpan(&span, digests.Window)
				}
				isKept = isKept[1:]
			}
		}
	}
}

func readHeader(buffer, message []byte) (header, schemaURL []byte) {
	for occurrence := range otlp.IterateField(message, headerField) {
		buffer = append(buffer, occurrence...)
	}
	for occurrence := range otlp.IterateField(message, schemaURLField) {
		schemaURL = occurrence
	}
	return buffer, schemaURL
}

package match

import (
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// This file lets a fieldReader read one row of a rowSet, so that expressions, labels and selections have one
// implementation for spans and rows. The reader's span then holds only the parts that have been read.

// Rough costs, by which a BatchEvaluator decides when to yield.
const (
	rowStepNanos    = 5 // One step of a loop over positions.
	evaluationNanos = 60
)

func (r *fieldReader) setRow(position Position) {
	r.position = position
	r.generation++
	r.spanArena.reset()
	r.rows.yielder.AddWork(evaluationNanos)
}

// loadRowField reads field into the missing value result. Or it restores the part of r.span that has the field, and
// reports false.
func (r *fieldReader) loadRowField(result *value, field int32) (isLoaded bool) {
	rows, batch := r.rows, r.rows.batch
	switch definition := &r.program.fields[field]; {
	case definition.isSpanAttribute():
		if key := rows.getKey(field, r.position); key != absentKey {
			valueType, bits, data := batch.DecodeAttribute(key.getCode())
			result.setParts(valueType, bits, data)
			r.spanArena.decodeElements(result)
			rows.yielder.AddWork(len(data))
		}
		return true
	case definition.scope == traceql.ScopeResource:
		r.spanArena.decodeValue(result, rows.resourceValues[rows.getKey(field, r.position)-rows.getFirstResourceKey()])
		return true
	case definition.intrinsic == traceql.IntrinsicDuration:
		result.setNumber(traceql.Number{Int: rows.durations[r.position]})
		return true
	case definition.intrinsic == traceql.IntrinsicKind && rows.getKind(r.position) < undefinedKind:
		r.span.Kind = int32(rows.getKind(r.position))
	case definition.intrinsic == traceql.IntrinsicName:
		r.span.Name = r.getColumnValue(field)
	case definition.scope == traceql.ScopeInstrumentation:
		r.span.Envelope.Scope, _ = spanbatch.SplitHeader(r.getColumnValue(field))
	case definition.intrinsic == traceql.IntrinsicStatusMessage:
		r.span.StatusMessage = batch.FindStatusMessage(rows.getRow(r.position))
	case definition.scope == traceql.ScopeSpan:
		row := rows.getRow(r.position)
		r.span.TraceID, r.span.SpanID, r.span.ParentSpanID = row.TraceID, row.SpanID, row.ParentSpanID
		r.span.Kind, r.span.StatusCode = row.Kind, batch.GetShape(row.Shape).StatusCode
	}
	return false
}

func (r *fieldReader) getColumnValue(field int32) []byte {
	if key := r.rows.getKey(field, r.position); key != absentKey {
		return r.rows.batch.GetValue(key.getCode())
	}
	return nil
}

// getMessages returns the current span's events or links.
func (r *fieldReader) getMessages(scope traceql.Scope) [][]byte {
	if r.rows != nil && r.messagesGeneration != r.generation {
		batch, row := r.rows.batch, r.rows.getRow(r.position)
		r.messagesGeneration, r.span.StartUnixNanos = r.generation, row.StartUnixNanos
		r.span.Events = batch.AppendEventBodies(r.span.Events[:0], &r.spanArena.text, row)
		r.span.Links = batch.AppendLinkBodies(r.span.Links[:0], row)
		r.rows.yielder.AddWork(len(r.spanArena.text))
	}
	if scope == traceql.ScopeEvent {
		return r.span.Events
	}
	return r.span.Links
}

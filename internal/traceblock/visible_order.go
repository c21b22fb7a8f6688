package traceblock

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
)

// The blocks of releases up to 0.4.0 group the spans of a trace by their resources and scopes, and the division of a
// trace into blocks depends on the sizes of hidden values. So a lookup with a reader sorts the spans after masking them.

// maxSortedBytes is about the size of the encoded spans that a lookup sorts at once.
const maxSortedBytes = 32 << 20

func compareVisibleBytes(left, right StoredSpan) int {
	if left.Envelope != right.Envelope {
		if order := cmp.Or(
			bytes.Compare(left.Envelope.Resource, right.Envelope.Resource), bytes.Compare(left.Envelope.ResourceSchemaURL, right.Envelope.ResourceSchemaURL),
			bytes.Compare(left.Envelope.Scope, right.Envelope.Scope), bytes.Compare(left.Envelope.ScopeSchemaURL, right.Envelope.ScopeSchemaURL),
		); order != 0 {
			return order
		}
	}
	return bytes.Compare(left.Encoded, right.Encoded)
}

// SortMaskedSpans sorts the spans that a reader gets by their contents, and groups them by resource and scope.
func SortMaskedSpans(spans []StoredSpan) { slices.SortFunc(spans, compareVisibleBytes) }

// visitInVisibleOrder is VisitTrace for a finder with a reader. It divides a trace above maxBytes into parts by a
// hash of the masked spans, and reads it again for each part.
func (finder *TraceFinder) visitInVisibleOrder(id otlp.TraceID, maxBytes int, visit func([]StoredSpan) error) error {
	var spans []StoredSpan
	totalBytes := 0
	err := finder.visitInStoredOrder(id, func(batch []StoredSpan) error {
		for _, span := range batch {
			totalBytes += len(span.Encoded)
		}
		if totalBytes <= maxBytes {
			spans = append(spans, batch...)
		}
		return nil
	})
	if err == nil && totalBytes <= maxBytes {
		return visitSorted(spans, visit)
	}
	partCount := uint64(totalBytes/maxBytes + 1)
	for part := uint64(0); part < partCount && err == nil; part++ {
		spans = nil
		err = finder.visitInStoredOrder(id, func(batch []StoredSpan) error {
			for _, span := range batch {
				if xxh3.Hash(span.Encoded)%partCount == part {
					span.Encoded = bytes.Clone(span.Encoded) // Its buffer also has the spans of other parts.
					spans = append(spans, span)
				}
			}
			return nil
		})
		if err == nil {
			err = visitSorted(spans, visit)
		}
	}
	return err
}

// visitSorted sorts spans, and passes them to visit in batches.
func visitSorted(spans []StoredSpan, visit func([]StoredSpan) error) (err error) {
	SortMaskedSpans(spans)
	for start, end, byteCount := 0, 1, 0; end <= len(spans) && err == nil; end++ {
		if byteCount += len(spans[end-1].Encoded); byteCount >= batchBytes || end == len(spans) {
			err, start, byteCount = visit(spans[start:end:end]), end, 0
		}
	}
	return err
}

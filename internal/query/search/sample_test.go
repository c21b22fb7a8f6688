package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestIndexFindsValuesOfCapturedSpans(t *testing.T) {
	var request []byte
	path := otlptest.FindSample(t, "../../..", "otel-demo-2024-11.otlp.jsonl")
	otlptest.CheckNoError(t, otlpfile.ReadFile(path, func(part []byte) error {
		request = append(request, part...)
		return nil
	}))
	table, random := storeRequest(t, request), rand.New(rand.NewPCG(1, 0))
	var filters []string
	addFilters := func(scope traceql.Scope, attributes ...[]byte) {
		for _, attribute := range attributes {
			key, anyValue := otlp.SplitAttribute(attribute)
			field, value := traceql.Field{Scope: scope, Attribute: string(key)}, otlp.DecodeValue(anyValue)
			switch value.Type {
			case otlp.ValueString:
				filters = append(filters, fmt.Sprintf("{%s = %q}", field, value.Bytes))
			case otlp.ValueInt:
				filters = append(filters, fmt.Sprintf(`{%s = "%d"}`, field, value.Int))
			default:
			}
		}
	}
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		if random.IntN(800) == 0 {
			addFilters(traceql.ScopeSpanOrResource, span.Attributes...)
			addFilters(traceql.ScopeResource, slices.Collect(otlp.IterateField(span.Envelope.Resource, 1))...)
		}
		return nil
	}))
	for _, text := range slices.Compact(slices.Sorted(slices.Values(filters))) {
		filter, err := ParseFilter(text)
		if otlptest.CheckNoError(t, err); checkMatchCount(t, request, table, filter) == 0 {
			t.Errorf("%s matches no span, expected some", text)
		}
	}
}

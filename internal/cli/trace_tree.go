package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// maxIndentationDepth keeps the output linear in the span count. Deeper spans show their depth as a number.
const maxIndentationDepth = 32

type treeSpan struct {
	ptrace.Span

	serviceName    string
	isPrinted      bool
	key, parentKey treeKey
}

// treeKey identifies the parent of spans. isSharedClient marks a client span whose ID a server span has too.
type treeKey struct {
	spanID         pcommon.SpanID
	isSharedClient bool
}

// assignTreeKeys sets key and parentKey. If a client span and a server span share an ID, as in Zipkin,
// the server span is the client's child, and the parent of the spans that name that ID.
func assignTreeKeys(spans []*treeSpan) {
	clientIDs, serverIDs := map[pcommon.SpanID]bool{}, map[pcommon.SpanID]bool{}
	for _, span := range spans {
		if span.Kind() == ptrace.SpanKindClient {
			clientIDs[span.SpanID()] = true
		}
		if span.Kind() == ptrace.SpanKindServer {
			serverIDs[span.SpanID()] = true
		}
	}
	for _, span := range spans {
		id := span.SpanID()
		span.key = treeKey{spanID: id, isSharedClient: span.Kind() == ptrace.SpanKindClient && serverIDs[id]}
		span.parentKey = treeKey{spanID: span.ParentSpanID()}
		if span.Kind() == ptrace.SpanKindServer && clientIDs[id] {
			span.parentKey = treeKey{spanID: id, isSharedClient: true}
		}
	}
}

// decodeTreeSpans returns the spans of an OTLP/JSON document in start time order.
func decodeTreeSpans(document []byte) ([]*treeSpan, error) {
	if len(document) == 0 {
		return nil, nil
	}
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(document)
	if err != nil {
		return nil, err
	}
	var spans []*treeSpan
	for _, resourceSpans := range traces.ResourceSpans().All() {
		var serviceName string
		if value, found := resourceSpans.Resource().Attributes().Get("service.name"); found {
			serviceName = value.AsString()
		}
		for _, scopeSpans := range resourceSpans.ScopeSpans().All() {
			for _, span := range scopeSpans.Spans().All() {
				spans = append(spans, &treeSpan{Span: span, serviceName: serviceName})
			}
		}
	}
	slices.SortStableFunc(spans, func(left, right *treeSpan) int { return cmp.Compare(left.StartTimestamp(), right.StartTimestamp()) })
	return spans, nil
}

type spanTree struct {
	table      *textTable
	traceStart time.Time
	// children has the key of every span, until the subtree of that key is printed.
	children map[treeKey][]*treeSpan
}

// printSpanTree prints each of spans, which are in start time order, exactly once: also if its
// parent is missing, its ID is not unique, or the parent IDs form a cycle.
func printSpanTree(output *printer, spans []*treeSpan) {
	if len(spans) == 0 {
		return
	}
	output.printLine("")
	tree := spanTree{
		table:      output.startTable("SPAN ID", "START", "DURATION", "STATUS", "SERVICE", "NAME"),
		traceStart: spans[0].StartTimestamp().AsTime(),
		children:   make(map[treeKey][]*treeSpan, len(spans)),
	}
	assignTreeKeys(spans)
	for _, span := range spans {
		tree.children[span.key] = nil
	}
	var roots, orphans []*treeSpan
	for _, span := range spans {
		siblings, hasParent := tree.children[span.parentKey]
		switch {
		case span.parentKey.spanID.IsEmpty():
			roots = append(roots, span)
		case hasParent:
			tree.children[span.parentKey] = append(siblings, span)
		default:
			orphans = append(orphans, span)
		}
	}
	tree.addSubtrees(roots, 0, "")
	tree.addSubtrees(orphans, 0, " (parent not stored)")
	tree.addSubtrees(spans, 0, " (parent cycle)")
	tree.table.flushRows()
}

// addSubtrees adds each of spans that is not printed yet, with annotation after its name, and its descendants.
func (tree *spanTree) addSubtrees(spans []*treeSpan, depth int, annotation string) {
	for _, span := range spans {
		if span.isPrinted {
			continue
		}
		span.isPrinted = true
		label := strings.Repeat("  ", min(depth, maxIndentationDepth))
		if depth > maxIndentationDepth {
			label += fmt.Sprintf("[depth %d] ", depth)
		}
		label += span.Name() + annotation
		if message := span.Status().Message(); message != "" {
			label += fmt.Sprintf(": %.200q", message)
		}
		start, end := span.StartTimestamp().AsTime(), span.EndTimestamp().AsTime()
		tree.table.addRow(span.SpanID(), "+"+start.Sub(tree.traceStart).String(), max(end.Sub(start), 0),
			strings.ToLower(span.Status().Code().String()), span.serviceName, label)

		children := tree.children[span.key]
		delete(tree.children, span.key)
		tree.addSubtrees(children, depth+1, "")
	}
}

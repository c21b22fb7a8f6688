package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	errorFilter                       = "{ status = error }"
	searchTraceLimit, searchSpanLimit = 1000, 100
	minLookupStall                    = 30 * time.Second
	// overlapWarning allows a search to omit the traces that have no match that ends in its range.
	overlapWarning = "a long trace may be missing"
)

// searchReply is the reply to a search for the traces that overlap [start, end), in Unix seconds.
type searchReply struct {
	description, filter      string
	start, end, sealedBefore int64
	Traces                   []searchMatch
}

type searchMatch struct {
	TraceID  string
	SpanSets [1]struct {
		Matched int
		Spans   []struct{ SpanID string }
	}
}

// lookupReply is the Tempo API's reply for a trace that a search has returned. A 404 has no spans.
type lookupReply struct {
	description string
	spans       []storedSpan
	isPartial   bool
	// nativeSpans holds the stored spans of the native API's reply before the lookup.
	// nativeStatus is empty unless its reply after the lookup agrees.
	nativeSpans  []storedSpan
	nativeStatus string
	// nativeAge is the age of the native as_of after the lookup. hasStallMessage says that PARTIAL names a stall.
	nativeAge       time.Duration
	hasStallMessage bool
}

// readTempo searches [start, end) for all spans, and one more minute for errors. It looks up the first match of each.
func (reader interfaceReader) readTempo(start, end int64) error {
	return errors.Join(reader.recordSearch("{ }", start, end), reader.recordSearch(errorFilter, start, end+int64(time.Minute.Seconds())))
}

func (reader interfaceReader) recordSearch(filter string, start, end int64) error {
	parameters := url.Values{"q": {filter}, "start": {fmt.Sprint(start)}, "end": {fmt.Sprint(end - 1)}, "limit": {fmt.Sprint(searchTraceLimit)}, "spss": {fmt.Sprint(searchSpanLimit)}}
	body, description, err := reader.fetchBody("/tempo/api/search", parameters, "application/json")
	if err != nil {
		return err
	}
	reply := searchReply{description: description, filter: filter, start: start, end: end, sealedBefore: reader.status.SealedBefore}
	if err := json.Unmarshal(body, &reply); err != nil {
		return err
	}
	if appendLocked(reader.record, &reader.record.searches, reply); len(reply.Traces) == 0 {
		return nil
	}
	return reader.recordLookup(reply.Traces[0].TraceID)
}

func isNotFound(err error) bool {
	var failure *api.Error
	return errors.As(err, &failure) && failure.StatusCode == http.StatusNotFound
}

func (reader interfaceReader) recordLookup(traceID string) error {
	var reply lookupReply
	before, err := reader.server.client.GetTrace(reader.ctx, traceID)
	if err == nil {
		reply.nativeSpans, err = decodeSpans(new(ptrace.JSONUnmarshaler), before.Trace)
		reply.nativeSpans = reply.nativeSpans[:max(len(reply.nativeSpans)-before.PendingSpanCount, 0)]
	}
	if err != nil && !isNotFound(err) {
		return err
	}
	var body []byte
	if body, reply.description, err = reader.fetchBody("/tempo/api/v2/traces/"+traceID, nil, "application/protobuf"); err == nil {
		err = reply.decodeBody(body)
	}
	if err != nil && !isNotFound(err) {
		return err
	}
	after, err := reader.server.client.GetTrace(reader.ctx, traceID)
	if err == nil && after.AsOf == before.AsOf && after.Status == before.Status {
		reply.nativeStatus, reply.nativeAge = after.Status, time.Since(time.Unix(after.AsOf, 0))
	}
	appendLocked(reader.record, &reader.record.lookups, reply)
	return err
}

// decodeBody reads the trace (field 1), the status (3), in which 1 is PARTIAL, and the message (4).
func (reply *lookupReply) decodeBody(body []byte) (err error) {
	for len(body) > 0 && err == nil {
		number, _, length := protowire.ConsumeField(body)
		switch {
		case length < 0:
			return protowire.ParseError(length)
		case number == 1:
			encoded, _ := protowire.ConsumeBytes(body[1:])
			reply.spans, err = decodeSpans(new(ptrace.ProtoUnmarshaler), encoded)
		case number == 3:
			reply.isPartial = body[1] == 1
		case number == 4:
			reply.hasStallMessage = strings.Contains(string(body[:length]), "traces are stalled")
		}
		body = body[length:]
	}
	return err
}

func (expected *expectedTraces) checkLookup(found *findings, reply lookupReply) {
	found.expectTrue("tempo_trace", len(reply.spans) > 0, "%s: no spans, expected those that a search had found", reply.description)
	isReturned := map[spanKey]bool{}
	for _, span := range reply.spans {
		stored, isStored := expected.spans[span.spanKey]
		wasPending := !isStored && reply.isPartial && expected.traces[span.traceID].FoldedSpanCount > 0
		wasSent := span.contentHash == expected.acknowledgments[span.spanKey].contentHash
		isValid := span.contentHash == stored.contentHash || wasPending && (wasSent || expected.isLate[span.spanKey])
		found.expectTrue("tempo_trace", !isReturned[span.spanKey] && isValid,
			"%s: %+v is repeated or equals no stored span", reply.description, span.spanKey)
		isReturned[span.spanKey] = true
	}
	for _, span := range reply.nativeSpans {
		found.expectTrue("tempo_trace", isReturned[span.spanKey], "%s: %+v is missing", reply.description, span.spanKey)
	}
	if reply.nativeStatus != "" {
		isStalled := reply.hasStallMessage && reply.nativeAge >= minLookupStall
		found.expectTrue("tempo_status", reply.isPartial == (reply.nativeStatus != api.TraceComplete || isStalled),
			"%s: PARTIAL is %t, and the native status is %s", reply.description, reply.isPartial, reply.nativeStatus)
	}
}

// findMatches returns the spans that match the filter, of each trace whose first start to last end overlaps the range.
func (reply searchReply) findMatches(spans map[spanKey]storedSpan) map[spanKey]bool {
	startsBeforeEnd, endsAfterStart, isMatch := map[string]bool{}, map[string]bool{}, map[spanKey]bool{}
	for key, span := range spans {
		if span.startUnixSeconds < reply.end {
			startsBeforeEnd[key.traceID] = true
		}
		if span.endUnixSeconds >= reply.start {
			endsAfterStart[key.traceID] = true
		}
	}
	for key, span := range spans {
		if (span.isError || reply.filter != errorFilter) && startsBeforeEnd[key.traceID] && endsAfterStart[key.traceID] {
			isMatch[key] = true
		}
	}
	return isMatch
}

func (expected *expectedTraces) checkSearch(found *findings, reply searchReply) {
	minCounts, maxCounts := map[string]int{}, map[string]int{}
	isRequired, isReturned := map[string]bool{}, map[string]bool{}
	isMatch := reply.findMatches(expected.spans)
	for key := range isMatch {
		maxCounts[key.traceID]++
	}
	// The spans of sealed windows were stored before the search. Others may have been.
	sealedSpans := map[spanKey]storedSpan{}
	for key, span := range expected.spans {
		if maxCounts[key.traceID] > 0 && span.endUnixSeconds < reply.sealedBefore && !expected.isLate[key] {
			sealedSpans[key] = span
		}
	}
	isOverlapComplete := !strings.Contains(reply.description, overlapWarning)
	for key := range reply.findMatches(sealedSpans) {
		minCounts[key.traceID]++
		endTime := sealedSpans[key].endUnixSeconds
		if len(reply.Traces) < searchTraceLimit && (isOverlapComplete || (reply.start <= endTime && endTime < reply.end)) {
			isRequired[key.traceID] = true
		}
	}
	for _, trace := range reply.Traces {
		id, matches := trace.TraceID, trace.SpanSets[0]
		found.expectTrue("tempo_search", !isReturned[id], "%s: trace %s is repeated", reply.description, id)
		isReturned[id] = true
		found.expectTrue("tempo_search", matches.Matched >= max(1, minCounts[id]) && matches.Matched <= maxCounts[id] && len(matches.Spans) == min(matches.Matched, searchSpanLimit),
			"%s: trace %s has %d matches and lists %d, expected %d to %d", reply.description, id, matches.Matched, len(matches.Spans), minCounts[id], maxCounts[id])
		for index, span := range matches.Spans {
			found.expectTrue("tempo_search", isMatch[spanKey{id, span.SpanID}] && slices.Index(matches.Spans, span) == index,
				"%s: span %s of trace %s is repeated or is no stored match", reply.description, span.SpanID, id)
		}
	}
	for id := range isRequired {
		found.expectTrue("tempo_search", isReturned[id], "%s: trace %s is missing", reply.description, id)
	}
}

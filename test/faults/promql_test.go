package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	sealedQuery = `{__name__=~".+",partial=""}`
	// partialQuery labels each window with its own state, and seriesQuery has one series per group.
	partialQuery = spanCountName + `{partial=""} or ` + spanCountName + `{partial="true"}`
	seriesQuery  = spanCountName
	totalQuery   = "sum_over_time(" + spanCountName + "[1d])"
	counterQuery = spanCountName + "_total"
	daySeconds   = 24 * 60 * 60
)

// queryReply is the reply to a range query with a step of one window. Times are Unix seconds.
type queryReply struct {
	description, query string
	start, end         int64
	// sealedBefore and settledCounts were read from the native API before the query.
	sealedBefore  int64
	settledCounts map[sampleKey]uint64
	samples       []sample
}

// readPromQL queries all rules in [start, end], which is sealed, and the span counts since firstWindow.
func (reader interfaceReader) readPromQL(firstWindow, start, end int64) error {
	sealedBefore, settledCounts := reader.status.SealedBefore, map[sampleKey]uint64{}
	query := api.ResultQuery{Rule: spanCountName, Start: &sealedBefore, End: new(max(sealedBefore, reader.status.SettledBefore))}
	err := reader.server.client.StreamResults(reader.ctx, query, func(result api.Result) error {
		settledCounts[sampleKey{formatSeries(result.Rule, result.Group, nil), result.WindowStart + windowSeconds}] = result.Count
		return nil
	})
	firstWindow = min(firstWindow, sealedBefore)
	for _, expression := range []string{partialQuery, seriesQuery} {
		err = errors.Join(err, reader.recordQuery(queryReply{
			query: expression, start: firstWindow, end: *query.End + 4*windowSeconds, settledCounts: settledCounts,
		}))
	}
	return errors.Join(err,
		reader.recordQuery(queryReply{query: sealedQuery, start: start, end: end}),
		reader.recordExemplars(start, end),
		reader.recordQuery(queryReply{query: totalQuery, start: firstWindow, end: sealedBefore}),
		reader.recordQuery(queryReply{query: counterQuery, start: firstWindow, end: sealedBefore}))
}

func (reader interfaceReader) recordQuery(reply queryReply) error {
	parameters := url.Values{"query": {reply.query}, "start": {fmt.Sprint(reply.start)}, "end": {fmt.Sprint(reply.end)}, "step": {fmt.Sprint(windowSeconds)}}
	body, description, err := reader.fetchBody("/prometheus/api/v1/query_range", parameters, "application/json")
	if err != nil {
		return err
	}
	var response struct{ Data struct{ Result model.Matrix } }
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	reply.description, reply.sealedBefore = description, reader.status.SealedBefore
	for _, stream := range response.Data.Result {
		isPartial := stream.Metric["partial"] == "true"
		delete(stream.Metric, "partial")
		series := stream.Metric.String()
		addSample := func(timestamp model.Time, value sampleValue) {
			reply.samples = append(reply.samples, sample{sampleKey: sampleKey{series, timestamp.Unix()}, value: value, isPartial: isPartial})
		}
		for _, pair := range stream.Values {
			addSample(pair.Timestamp, sampleValue{number: float64(pair.Value)})
		}
		for _, pair := range stream.Histograms {
			value := sampleValue{number: float64(pair.Histogram.Count)}
			for _, bucket := range pair.Histogram.Buckets {
				value.addBucket(float64(bucket.Upper), float64(bucket.Count))
			}
			addSample(pair.Timestamp, value)
		}
	}
	appendLocked(reader.record, &reader.record.queries, reply)
	return nil
}

// accumulateSpanCounts returns the expected reply to totalQuery or counterQuery.
func (expected *expectedSamples) accumulateSpanCounts(reply queryReply) map[sampleKey]sample {
	totals := map[sampleKey]sample{}
	for _, count := range expected.spanCounts {
		series, first, last := strings.TrimPrefix(count.series, spanCountName), count.unixSeconds, reply.end
		if reply.query == counterQuery { // A counter exists from the window's start to the end of its day.
			series, first = counterQuery+series, first-windowSeconds
			last = min(last, (first/daySeconds+1)*daySeconds)
		}
		for key := (sampleKey{series, first}); key.unixSeconds <= last; key.unixSeconds += windowSeconds {
			total := totals[key].value
			if key.unixSeconds >= count.unixSeconds {
				total.number += count.value.number
			}
			totals[key] = sample{sampleKey: key, value: total}
		}
	}
	return totals
}

func (expected *expectedSamples) checkQuery(found *findings, reply queryReply) {
	check, finalSamples := "promql_sealed", expected.visible
	switch reply.query {
	case partialQuery, seriesQuery:
		finalSamples = expected.spanCounts
	case totalQuery, counterQuery:
		check, finalSamples = "promql_total", expected.accumulateSpanCounts(reply)
	}
	received := map[sampleKey]sample{}
	for _, actual := range reply.samples {
		_, isRepeated := received[actual.sampleKey]
		received[actual.sampleKey] = actual
		found.expectTrue("promql_snapshot", !isRepeated, "%s: %+v has two samples, expected one", reply.description, actual.sampleKey)
		final, isExpected := finalSamples[actual.sampleKey]
		if reply.query == seriesQuery { // Its steps end after sealedBefore, but may all have sealed since.
			final.isPartial = reply.samples[0].isPartial
			found.expectTrue("promql_series", actual.isPartial == final.isPartial,
				"%s: actual %+v, expected the partial label of %+v", reply.description, actual, reply.samples[0])
		}
		if actual.isPartial && actual.unixSeconds > reply.sealedBefore {
			found.expectTrue("promql_partial", actual.value.number <= final.value.number, "%s: actual %+v, expected at most %+v", reply.description, actual, final)
		} else {
			found.expectTrue(check, isExpected && actual.isPartial == final.isPartial && actual.value.isEqual(final.value), "%s: actual %+v, expected %+v", reply.description, actual, final)
		}
	}
	for key := range finalSamples {
		if key.unixSeconds >= reply.start && key.unixSeconds <= min(reply.end, reply.sealedBefore) {
			_, isReceived := received[key]
			found.expectTrue(check, isReceived, "%s: %+v is missing", reply.description, key)
		}
	}
	for key, count := range reply.settledCounts {
		actual := received[key].value.number
		found.expectTrue("promql_partial", actual >= float64(count), "%s: %+v is %v, expected at least the settled count %d", reply.description, key, actual, count)
	}
}

package faults

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"

	"github.com/prometheus/common/model"
)

// recordExemplars reads the exemplars of spanCountName in [start, end], which is sealed.
func (reader interfaceReader) recordExemplars(start, end int64) error {
	parameters := url.Values{"query": {spanCountName}, "start": {fmt.Sprint(start)}, "end": {fmt.Sprint(end)}}
	body, description, err := reader.fetchBody("/prometheus/api/v1/query_exemplars", parameters, "application/json")
	if err != nil {
		return err
	}
	var response struct {
		Data []struct {
			SeriesLabels model.Metric
			Exemplars    []struct {
				Labels    map[string]string
				Timestamp model.Time
			}
		}
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	reply := queryReply{description: description, start: start, end: end}
	for _, series := range response.Data {
		for _, exemplar := range series.Exemplars {
			reply.samples = append(reply.samples, sample{sampleKey: sampleKey{series.SeriesLabels.String(), exemplar.Timestamp.Unix()}, traceID: exemplar.Labels["trace_id"]})
		}
	}
	appendLocked(reader.record, &reader.record.exemplars, reply)
	return nil
}

func (expected *expectedSamples) checkExemplars(found *findings, reply queryReply) {
	actualIDs, expectedIDs := map[sampleKey]string{}, map[sampleKey]string{}
	for _, exemplar := range reply.samples {
		actualIDs[exemplar.sampleKey] += exemplar.traceID
	}
	for key := range expected.spanCounts {
		if traceID := expected.written[key].traceID; traceID != "" && key.unixSeconds >= reply.start && key.unixSeconds <= reply.end {
			expectedIDs[key] = traceID
		}
	}
	found.expectTrue("promql_exemplar", maps.Equal(actualIDs, expectedIDs), "%s: actual %v, expected %v", reply.description, actualIDs, expectedIDs)
}

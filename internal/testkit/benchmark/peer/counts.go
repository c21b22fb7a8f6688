package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

const countsFormatVersion = 1

// Counts is the output of the Collector's counting exporters, which peer/counting_exporter.go writes.
type Counts struct {
	Version             int              `json:"version"`
	SpanCount           int64            `json:"span_count"`
	KeptSpanCount       int64            `json:"-"`
	ErrorTraceCount     int64            `json:"error_trace_count"`
	ErrorTraceSpanCount int64            `json:"error_trace_span_count"`
	DataPointCount      int64            `json:"data_point_count"`
	MatchCounts         map[string]int64 `json:"match_counts"` // By rule name.
}

func readCountsFile(path string) (counts Counts, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return counts, err
	}
	if err := json.Unmarshal(encoded, &counts); err != nil {
		return counts, fmt.Errorf("decode %s: %w", path, err)
	}
	if counts.Version != countsFormatVersion {
		return counts, fmt.Errorf("%s has format version %d, expected %d", path, counts.Version, countsFormatVersion)
	}
	return counts, nil
}

// readCounts combines the output files in directory.
func readCounts(directory string, hasSampling bool) (Counts, error) {
	received, err := readCountsFile(filepath.Join(directory, receivedOutput))
	if err != nil || !hasSampling {
		return received, err
	}
	counts, keptErr := readCountsFile(filepath.Join(directory, keptOutput))
	metrics, metricsErr := readCountsFile(filepath.Join(directory, metricsOutput))
	counts.SpanCount, counts.KeptSpanCount = received.SpanCount, counts.SpanCount
	counts.MatchCounts, counts.DataPointCount = metrics.MatchCounts, metrics.DataPointCount
	return counts, errors.Join(keptErr, metricsErr)
}

func listDifferences(actual, expected Counts) (differences []string) {
	compareCount := func(subject string, actualCount, expectedCount int64) {
		if actualCount != expectedCount {
			differences = append(differences, fmt.Sprintf("%s: %d, expected %d", subject, actualCount, expectedCount))
		}
	}
	compareCount("spans received", actual.SpanCount, expected.SpanCount)
	compareCount("error traces kept", actual.ErrorTraceCount, expected.ErrorTraceCount)
	compareCount("spans of error traces kept", actual.ErrorTraceSpanCount, expected.ErrorTraceSpanCount)
	for _, name := range slices.Sorted(maps.Keys(expected.MatchCounts)) {
		compareCount("matches of "+name, actual.MatchCounts[name], expected.MatchCounts[name])
	}
	return differences
}

package counter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// entryID is the Suffix and the RuleSuffix of a promview.View, each followed by a zero byte, then a part and its detail.
type entryID []byte

// The parts. The last five are those of a native histogram.
const (
	partCount          = 'c' // The detail is the label le, if the series has one.
	partSum            = 's'
	partNativeCount    = 'C' // The detail is the schema.
	partNegativeBucket = 'N' // The detail is the index.
	partPositiveBucket = 'P'
	partNativeSum      = 'S'
	partZeroBucket     = 'Z'
)

var errInvalidEntry = errors.New("corrupt counter row: an entry has an invalid ID")

// splitView returns the prefix that identifies the view, and the part with its detail.
func (id entryID) splitView() (view, part []byte) {
	first := bytes.IndexByte(id, 0) + 1
	length := first + bytes.IndexByte(id[first:], 0) + 1
	return id[:length], id[length:]
}

func (id entryID) isValid() bool {
	view, part := id.splitView()
	if bytes.Count(view, []byte{0}) != 2 || len(part) == 0 {
		return false
	}
	return !slices.Contains([]byte{partNativeCount, partNegativeBucket, partPositiveBucket}, part[0]) || len(part) == 5
}

func (id entryID) getPart() byte {
	_, part := id.splitView()
	return part[0]
}

func (id entryID) isNative() bool { return id.getPart() != partCount && id.getPart() != partSum }

func (id entryID) formatMetricName(ruleName string) string {
	view, _ := id.splitView()
	suffix, ruleSuffix, _ := strings.Cut(string(view[:len(view)-1]), "\x00")
	return strings.TrimSuffix(ruleName, ruleSuffix) + suffix
}

// appendIndexedID encodes number so that IDs sort by it.
func appendIndexedID(view []byte, part byte, number int32) entryID {
	return binary.BigEndian.AppendUint32(append(slices.Clip(view), part), uint32(number)^1<<31)
}

func (id entryID) getNumber() int32 { return int32(binary.BigEndian.Uint32(id[len(id)-4:]) ^ 1<<31) }

// layout maps the results of one rule version to entries.
type layout struct {
	views []layoutView
	// groupMetric has one series for each group.
	groupMetric *promview.Metric
	values      []promview.Value
}

type layoutView struct {
	metric *promview.Metric
	prefix []byte
	// ids holds one ID for each of the metric's series. It is nil for a native histogram.
	ids []entryID
}

// newLayout omits native histograms with explicit bounds, because remote write 1.0 cannot express them. hasRule reports
// whether a rule with that name exists.
func newLayout(rule *rules.Rule, hasRule func(string) bool) *layout {
	created := &layout{groupMetric: promview.NewMetric(rule)}
	created.groupMetric.SeriesLabels = make([]labels.Label, 1)
	for _, view := range promview.Views {
		metric := view.BuildMetric(rule)
		if !view.IsCounter || metric == nil || view.IsShadowed(rule.Name, hasRule) || !strings.HasSuffix(rule.Name, view.RuleSuffix) ||
			(metric.IsNativeHistogram() && rule.Query.Function == traceql.FunctionHistogram) {
			continue
		}
		added := layoutView{metric: metric, prefix: []byte(view.Suffix + "\x00" + view.RuleSuffix + "\x00")}
		part := byte(partCount)
		if view.Suffix == "_sum" || (view.Suffix == "_total" && rule.Query.Function == traceql.FunctionSum) {
			part = partSum
		}
		for _, label := range metric.SeriesLabels {
			if !metric.IsNativeHistogram() {
				added.ids = append(added.ids, slices.Concat(added.prefix, []byte{part}, []byte(label.Value)))
			}
		}
		created.views = append(created.views, added)
	}
	return created
}

// listIDs returns the IDs of the float series, and the prefix of each native histogram.
func (current *layout) listIDs() map[string]bool {
	ids := map[string]bool{}
	for _, view := range current.views {
		if view.ids == nil {
			ids[string(view.prefix)] = true
		}
		for _, id := range view.ids {
			ids[string(id)] = true
		}
	}
	return ids
}

// buildEntries overwrites entries with those of result. It omits a sum that is not finite, which would stay in its total.
func (current *layout) buildEntries(entries []entry, result *aggregate.Result) []entry {
	entries = entries[:0]
	for _, view := range current.views {
		current.values = view.metric.AppendValues(current.values[:0], result)
		for index, value := range current.values {
			if value.Histogram != nil {
				entries = appendHistogramEntries(entries, view.prefix, value.Histogram)
			} else {
				entries = append(entries, entry{id: view.ids[index], value: value.Float})
			}
		}
	}
	entries = slices.DeleteFunc(entries, func(next entry) bool { return math.IsNaN(next.value) || math.IsInf(next.value, 0) })
	slices.SortFunc(entries, func(left, right entry) int { return bytes.Compare(left.id, right.id) })
	return entries
}

func appendHistogramEntries(entries []entry, view []byte, source *histogram.Histogram) []entry {
	entries = append(entries,
		entry{id: appendIndexedID(view, partNativeCount, source.Schema), value: float64(source.Count)},
		entry{id: append(slices.Clip(view), partNativeSum), value: source.Sum},
		entry{id: append(slices.Clip(view), partZeroBucket), value: float64(source.ZeroCount)})
	addBuckets := func(part byte, buckets histogram.BucketIterator[uint64]) {
		for buckets.Next() {
			entries = append(entries, entry{id: appendIndexedID(view, part, buckets.At().Index), value: float64(buckets.At().Count)})
		}
	}
	addBuckets(partNegativeBucket, source.NegativeBucketIterator())
	addBuckets(partPositiveBucket, source.PositiveBucketIterator())
	return entries
}

// buildHistogram is the inverse of appendHistogramEntries.
func buildHistogram(entries []entry) *histogram.Histogram {
	built := &histogram.Histogram{Sum: math.NaN()}
	var positive, negative promview.SparseBuckets
	for _, next := range entries {
		switch next.id.getPart() {
		case partNativeCount:
			built.Schema, built.Count = next.id.getNumber(), uint64(next.value)
		case partNativeSum:
			built.Sum = next.value
		case partZeroBucket:
			built.ZeroCount = uint64(next.value)
		case partPositiveBucket:
			positive.AddBucket(int(next.id.getNumber()), uint64(next.value))
		case partNegativeBucket:
			negative.AddBucket(int(next.id.getNumber()), uint64(next.value))
		}
	}
	built.PositiveSpans, built.PositiveBuckets = positive.Spans, positive.Deltas
	built.NegativeSpans, built.NegativeBuckets = negative.Spans, negative.Deltas
	return built
}

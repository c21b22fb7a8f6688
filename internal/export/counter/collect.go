package counter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
)

// Window is one window end of one merge partition.
type Window struct {
	// Rules holds the versions that have a window with that end, in ascending order.
	Rules []*rules.Rule
	// ScanRule returns the rows of a version: group keys with their final values. It is called in the order of Rules.
	ScanRule func(rules.Version) sortedtable.Iterator
	// Counted is the table that the previous AddWindow has returned for this window. It may be empty.
	Counted *sortedtable.Reader
	// HasExemplars is true for the window whose end is the time of the next samples.
	HasExemplars bool
}

// Collector gathers the increments of several windows.
type Collector struct {
	limits  Limits
	layouts map[rules.Version]*layout
	// increments holds the rows for each partition.
	increments  [][]tableRow
	seriesCount int
	omitted     []*rules.Rule

	entries, previousEntries []entry
	keyBuffer, valueBuffer   []byte
}

type tableRow struct{ key, value []byte }

func copyRow(key, value []byte) tableRow {
	buffer := slices.Concat(key, value)
	return tableRow{buffer[:len(key)], buffer[len(key):]}
}

// ruleRows is what one rule adds to the tables for one window.
type ruleRows struct {
	rule                *rules.Rule
	counted, increments []tableRow
	seriesCount         int
}

// NewCollector returns a collector without increments.
func NewCollector(limits Limits, partitionCount int) *Collector {
	return &Collector{limits: limits, layouts: map[rules.Version]*layout{}, increments: make([][]tableRow, partitionCount)}
}

// IsFull reports whether further windows should wait for the next samples.
func (collector *Collector) IsFull() bool {
	return collector.seriesCount >= collector.limits.TotalSeriesCount
}

// ListOmittedRules returns the rules with a window that has exceeded a limit. Their increments are incomplete.
func (collector *Collector) ListOmittedRules() []*rules.Rule { return collector.omitted }

func appendCountedKey(buffer []byte, version rules.Version, groupKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(version)), groupKey...)
}

// tableCursor is an iterator at its current row.
type tableCursor struct {
	sortedtable.Iterator
	hasRow bool
}

func newTableCursor(rows sortedtable.Iterator) *tableCursor { return &tableCursor{rows, rows.Next()} }

func (cursor *tableCursor) advanceRow() { cursor.hasRow = cursor.Next() }

func (cursor *tableCursor) precedesKey(key []byte) bool {
	return cursor.hasRow && bytes.Compare(cursor.Key(), key) < 0
}

func (cursor *tableCursor) hasKey(key []byte) bool {
	return cursor.hasRow && bytes.Equal(cursor.Key(), key)
}

// AddWindow adds what the window has gained since window.Counted, and returns the table that replaces it.
func (collector *Collector) AddWindow(window Window) (counted []byte, err error) {
	previous := newTableCursor(window.Counted.Scan(nil, nil))
	var collected []*ruleRows
	seriesCount := 0
	for _, rule := range window.Rules {
		added, prefix := &ruleRows{rule: rule}, appendCountedKey(nil, rule.Version, nil)
		for previous.precedesKey(prefix) {
			previous.advanceRow()
		}
		if previous.hasKey(prefix) && len(previous.Value()) == 0 {
			added.counted = []tableRow{{key: prefix}}
		} else if err := collector.readRule(added, window, previous); err != nil {
			return nil, err
		}
		if added.seriesCount > collector.limits.RuleSeriesCount {
			collector.omitRule(added)
		}
		collected, seriesCount = append(collected, added), seriesCount+added.seriesCount
		for seriesCount > collector.limits.TotalSeriesCount {
			largest := slices.MaxFunc(collected, func(left, right *ruleRows) int { return cmp.Compare(left.seriesCount, right.seriesCount) })
			seriesCount -= largest.seriesCount
			collector.omitRule(largest)
		}
	}
	writer := newTableWriter()
	for _, added := range collected {
		for _, next := range added.counted {
			writer.Add(next.key, next.value)
		}
		for _, next := range added.increments {
			partition := xxh3.Hash(next.key) % uint64(len(collector.increments))
			collector.increments[partition] = append(collector.increments[partition], next)
		}
	}
	collector.seriesCount += seriesCount
	return writer.Finish(), previous.Err()
}

// omitRule leaves a counted row without a value, so that the window's spans never count as late ones.
func (collector *Collector) omitRule(added *ruleRows) {
	collector.omitted = append(collector.omitted, added.rule)
	*added = ruleRows{rule: added.rule, counted: []tableRow{{key: appendCountedKey(nil, added.rule.Version, nil)}}}
}

// readRule stops once the rule exceeds its limit, so the cost of a rule with millions of groups is bounded.
func (collector *Collector) readRule(added *ruleRows, window Window, previous *tableCursor) error {
	rows := window.ScanRule(added.rule.Version)
	var key []byte
	for added.seriesCount <= collector.limits.RuleSeriesCount && rows.Next() {
		key = appendCountedKey(key[:0], added.rule.Version, rows.Key())
		for previous.precedesKey(key) {
			previous.advanceRow()
		}
		var previousValue []byte
		if previous.hasKey(key) {
			previousValue = previous.Value()
		}
		if err := collector.addGroup(added, rows.Key(), rows.Value(), previousValue, window.HasExemplars); err != nil {
			return err
		}
		added.counted = append(added.counted, copyRow(key, rows.Value()))
	}
	return rows.Err()
}

// addGroup adds the difference of two final values of a group. previousValue is empty if the group is new.
func (collector *Collector) addGroup(added *ruleRows, groupKey, value, previousValue []byte, hasExemplars bool) error {
	if bytes.Equal(value, previousValue) {
		added.seriesCount += 1 + len(groupKey)/keyBytesPerSeries
		return nil
	}
	rule := added.rule
	if collector.layouts[rule.Version] == nil {
		collector.layouts[rule.Version] = newLayout(rule, func(string) bool { return false })
	}
	current := collector.layouts[rule.Version]
	result, err := aggregate.DecodeResult(rule, value)
	if err != nil {
		return err
	}
	collector.entries = current.buildEntries(collector.entries, &result)
	if len(previousValue) > 0 {
		previous, err := aggregate.DecodeResult(rule, previousValue)
		if err != nil || previous.Count >= result.Count { // Only an accepted loss lowers a count.
			added.seriesCount++
			return err
		}
		collector.previousEntries = current.buildEntries(collector.previousEntries, &previous)
		subtractEntries(collector.entries, collector.previousEntries)
	}
	increments := row{entries: collector.entries}
	if hasExemplars && result.Exemplar != nil {
		increments.traceID = result.Exemplar.TraceID[:]
		increments.exemplarValue = current.groupMetric.BuildExemplar(result.Exemplar, 0).Value
	}
	collector.keyBuffer = appendRowKey(collector.keyBuffer[:0], rule.Name, current.groupMetric.BuildLabelSets(groupKey)[0])
	collector.valueBuffer = increments.appendEncoded(collector.valueBuffer[:0])
	added.increments = append(added.increments, copyRow(collector.keyBuffer, collector.valueBuffer))
	added.seriesCount += countSeries(collector.keyBuffer, increments.entries)
	return nil
}

// subtractEntries never makes a count negative, because rate() would take the decrease for a restart.
func subtractEntries(entries, previous []entry) {
	for index := range entries {
		current := &entries[index]
		for len(previous) > 0 && bytes.Compare(previous[0].id, current.id) < 0 {
			previous = previous[1:]
		}
		if len(previous) > 0 && bytes.Equal(previous[0].id, current.id) {
			current.value -= previous[0].value
			if part := current.id.getPart(); part != partSum && part != partNativeSum {
				current.value = max(current.value, 0)
			}
		}
	}
}

// BuildIncrements returns the table of increments for each partition. It is empty for one without any.
func (collector *Collector) BuildIncrements() [][]byte {
	writer, tables := newTableWriter(), make([][]byte, len(collector.increments))
	for partition, rows := range collector.increments {
		slices.SortStableFunc(rows, func(left, right tableRow) int { return bytes.Compare(left.key, right.key) })
		for _, next := range rows {
			writer.Add(next.key, next.value)
		}
		tables[partition] = writer.Finish()
	}
	return tables
}

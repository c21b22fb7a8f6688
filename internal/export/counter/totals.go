package counter

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/rules"
)

// idleSeconds is for how long a series without increments is still sent. A rule's interval is added to it.
const idleSeconds = 3600

// Update describes the next samples of one partition.
type Update struct {
	// WindowEnd is the time of the samples.
	WindowEnd int64
	// Totals is the result of the previous update. It may be empty.
	Totals     *sortedtable.Reader
	Increments []*sortedtable.Reader
	// Rules holds, by name, the version that is active at WindowEnd. The series of any other rule end, and so do those
	// that this version lacks: a bucket that no longer grows would distort histogram_quantile.
	Rules  map[string]*rules.Rule
	Limits Limits
}

// totalsBuilder writes the rows of an update.
type totalsBuilder struct {
	Update
	writer *sortedtable.Writer
	// seriesCounts holds the series of each rule in Totals, and totalSeriesCount their sum.
	seriesCounts     map[string]int
	totalSeriesCount int
	hasNewSeries     bool

	// These describe the rule of the current row.
	ruleName    []byte
	activeIDs   map[string]bool
	idleSeconds int64
	// isTakenByView caches isNameTaken.
	isTakenByView map[string]bool

	total, increments row
	spare             []entry
	encoded           []byte
}

// ApplyIncrements returns the new table of totals, and whether one of its series needs a zero before its first sample.
func ApplyIncrements(update Update) (totals []byte, hasNewSeries bool, err error) {
	builder := &totalsBuilder{Update: update, writer: newTableWriter(), seriesCounts: map[string]int{}}
	if err := builder.countPreviousSeries(); err != nil {
		return nil, false, err
	}
	var inputs []sortedtable.Iterator
	for _, table := range update.Increments {
		inputs = append(inputs, table.Scan(nil, nil))
	}
	previous, increments := newTableCursor(update.Totals.Scan(nil, nil)), newTableCursor(sortedtable.Merge(inputs))
	var key []byte
	for previous.hasRow || increments.hasRow {
		if previous.hasRow && !increments.precedesKey(previous.Key()) {
			key = append(key[:0], previous.Key()...)
		} else {
			key = append(key[:0], increments.Key()...)
		}
		if err := builder.addRow(key, previous, increments); err != nil {
			return nil, false, err
		}
	}
	return builder.writer.Finish(), builder.hasNewSeries, cmp.Or(previous.Err(), increments.Err())
}

func isEnded(current entry) bool { return current.state == stateEnded }

func (builder *totalsBuilder) countPreviousSeries() error {
	rows := builder.Totals.Scan(nil, nil)
	for rows.Next() {
		if err := builder.total.decodeValue(rows.Value()); err != nil {
			return err
		}
		count := countSeries(rows.Key(), slices.DeleteFunc(builder.total.entries, isEnded))
		builder.seriesCounts[string(getRuleName(rows.Key()))] += count
		builder.totalSeriesCount += count
	}
	return rows.Err()
}

// selectRule lets idle series end at once while they exceed a limit. That loses no span: a series that returns starts at zero.
func (builder *totalsBuilder) selectRule(name []byte) {
	builder.ruleName, builder.activeIDs, builder.isTakenByView = bytes.Clone(name), nil, map[string]bool{}
	rule := builder.Rules[string(name)]
	if rule == nil {
		return
	}
	builder.activeIDs = newLayout(rule, builder.hasRule).listIDs()
	builder.idleSeconds = idleSeconds + rule.IntervalSeconds
	seriesCount := builder.seriesCounts[rule.Name]
	isAboveAverage := seriesCount*len(builder.seriesCounts) >= builder.totalSeriesCount
	if seriesCount > builder.Limits.RuleSeriesCount || (builder.totalSeriesCount > builder.Limits.TotalSeriesCount && isAboveAverage) {
		builder.idleSeconds = rule.IntervalSeconds
	}
}

func (builder *totalsBuilder) isActive(id entryID) bool {
	if id.isNative() {
		id, _ = id.splitView()
	}
	return builder.activeIDs[string(id)]
}

func (builder *totalsBuilder) hasRule(name string) bool { return builder.Rules[name] != nil }

// isNameTaken reports whether the metric name of an entry now belongs to another rule. Such an entry gets no stale
// marker, which would have the series and the timestamp of that rule's first sample.
func (builder *totalsBuilder) isNameTaken(current entry) bool {
	if builder.isActive(current.id) {
		return false
	}
	view, _ := current.id.splitView()
	isTaken, isCached := builder.isTakenByView[string(view)]
	if !isCached {
		name := current.id.formatMetricName(string(builder.ruleName))
		isTaken = slices.ContainsFunc(promview.Views, func(other promview.View) bool {
			base, hasSuffix := strings.CutSuffix(name, other.Suffix)
			rule := builder.Rules[base+other.RuleSuffix]
			return hasSuffix && rule != nil && rule.Name != string(builder.ruleName) && other.BuildMetric(rule) != nil
		})
		builder.isTakenByView[string(view)] = isTaken
	}
	return isTaken
}

// addRow advances both cursors past key.
func (builder *totalsBuilder) addRow(key []byte, previous, increments *tableCursor) error {
	if name := getRuleName(key); !bytes.Equal(name, builder.ruleName) {
		builder.selectRule(name)
	}
	total := &builder.total
	*total = row{entries: total.entries[:0]}
	if previous.hasKey(key) {
		defer previous.advanceRow() // The entries alias its value.
		if err := total.decodeValue(previous.Value()); err != nil {
			return err
		}
		total.traceID, total.entries = nil, slices.DeleteFunc(total.entries, isEnded)
		for index := range total.entries {
			total.entries[index].state = stateContinued
		}
	}
	for ; increments.hasKey(key); increments.advanceRow() {
		if err := builder.addIncrements(bytes.Clone(increments.Value())); err != nil {
			return err
		}
	}
	isIdle := builder.WindowEnd-total.lastIncrementEnd >= builder.idleSeconds
	for index := range total.entries {
		if current := &total.entries[index]; current.state == stateNew {
			builder.hasNewSeries = builder.hasNewSeries || !current.id.isNative() || current.id.getPart() == partNativeCount
		} else if isIdle || !builder.isActive(current.id) {
			current.state = stateEnded
		}
	}
	total.entries = slices.DeleteFunc(total.entries, func(current entry) bool { return isEnded(current) && builder.isNameTaken(current) })
	if len(total.entries) > 0 {
		builder.encoded = total.appendEncoded(builder.encoded[:0])
		builder.writer.Add(key, builder.encoded)
	}
	return nil
}

func (builder *totalsBuilder) addIncrements(encoded []byte) error {
	total, added := &builder.total, &builder.increments
	if err := added.decodeValue(encoded); err != nil {
		return err
	}
	added.entries = slices.DeleteFunc(added.entries, func(current entry) bool { return !builder.isActive(current.id) })
	for index := range added.entries {
		added.entries[index].state = stateNew
	}
	total.lastIncrementEnd = builder.WindowEnd
	total.entries, builder.spare = addEntries(builder.spare[:0], total.entries, added.entries), total.entries
	if len(added.traceID) > 0 {
		total.traceID, total.exemplarValue = added.traceID, added.exemplarValue
	}
	return nil
}

package aggregate

import (
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// singleRow yields one row and then ends with err.
type singleRow struct {
	key, value []byte
	err        error
	callCount  int
}

func (row *singleRow) Next() bool    { row.callCount++; return row.callCount == 1 }
func (row *singleRow) Key() []byte   { return row.key }
func (row *singleRow) Value() []byte { return row.value }
func (row *singleRow) Err() error    { return row.err }

// processValues merges, finalizes and formats values as residuals of one row.
func processValues(ruleList []*rules.Rule, values ...[]byte) error {
	inputs := make([]sortedtable.Iterator, len(values))
	for index, value := range values {
		inputs[index] = &singleRow{key: append(AppendKeyPrefix(nil, ruleList[0].Version), 0), value: value}
	}
	_, err := computeResults(ruleList, inputs)
	return err
}

func readFirstValue(t *testing.T, run []byte) []byte {
	t.Helper()
	rows := scanRuns(t, run)[0]
	requireEqual(t, "Next", rows.Next(), true)
	return rows.Value()
}

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	requireNoError(t, err)
	return data
}

// The cases are the examples of docs/formats/residual.md.
func TestEncoding(t *testing.T) {
	for _, testCase := range []struct{ function, inputs, expected string }{
		{"count_over_time()", "1 1 1", "41 03"},
		{"sum_over_time(span.v)", "5 7", "42 02 20 03"},
		{"sum_over_time(span.v)", "0.5 -2", "42 02 0d fd"},
		{"min_over_time(span.v)", "5 7", "43 02 00 0a"},
		{"max_over_time(span.v)", "0 1.5", "44 02 01 000000000000f83f"},
		{"histogram_over_time(span.v, 1, 5)", "0 1 9", "4a 03 02 10 05 00 00 01 02"},
		{"histogram_over_time(span.v)", "1 2", "4a 02 02 00 03 a28601 08"},
		{"quantile_over_time(span.v, 0.5)", "10 13 13 13", "46 04 00 14 03 00 02"},
		{"count_distinct_over_time(span.v)", "2 1 2", "47 03 01 31 01 32"},
	} {
		run := foldNumbers(match.Compile(parseRules(t, testCase.function)), FoldOptions{}, parseNumbers(t, testCase.inputs)...)
		requireEqual(t, testCase.function, readFirstValue(t, run), decodeHex(t, testCase.expected))
	}
}

// Kind 5 is a histogram of a release up to 0.4.0.
func TestHistogramLacksSumIfAnyInputDoes(t *testing.T) {
	const withSum, withoutSum = "4a 03 02 10 05 00 00 01 02", "45 03 00 00 01 02"
	ruleList := parseRules(t, "histogram_over_time(span.v, 1, 5)")
	for _, testCase := range []struct {
		values            []string
		expected, sumText string
	}{
		{[]string{withoutSum}, withoutSum, ""},
		{[]string{withSum, withSum, withSum}, "4a 09 02 10 0f 00 00 05 02 00 02", "30"},
		{[]string{withoutSum, withSum, withSum}, "45 09 00 00 05 02 00 02", ""},
		{[]string{withSum, withoutSum, withSum}, "45 09 00 00 05 02 00 02", ""},
		{[]string{withSum, withSum, withoutSum}, "45 09 00 00 05 02 00 02", ""},
	} {
		var inputs []sortedtable.Iterator
		for _, text := range testCase.values {
			inputs = append(inputs, &singleRow{key: AppendKeyPrefix(nil, ruleList[0].Version), value: decodeHex(t, text)})
		}
		rows := FinalizeRows(MergeRows(inputs), makeRuleFinder(ruleList))
		requireEqual(t, "Next", rows.Next(), true)
		requireEqual(t, "merged value", rows.Value(), decodeHex(t, testCase.expected))
		result, err := FormatResult(ruleList[0], []byte{0}, rows.Value())
		requireNoError(t, err)
		count := uint64(len(inputs))
		requireEqual(t, "buckets", result.Buckets, []uint64{2 * count, 0, count})
		requireEqual(t, "sum", result.Sum, testCase.sumText)
	}
}

func TestCorruptValuesNameTheCause(t *testing.T) {
	const quantile, distinct = "quantile_over_time(span.v, 0.5)", "count_distinct_over_time(span.v)"
	for _, testCase := range []struct{ function, values, expected string }{
		{"rate()", "", "truncated"},
		{"rate()", "81 01", "format version is 2"},
		{"rate()", "41 00", "span count is 0"},
		{"rate()", "42 01 00", "value kind is 2, expected 1"},
		{"rate()", "41 01, 42 01 00", "value kind is 2, expected 1"},
		{"rate()", "41 01, 41 01 00", "1 trailing bytes"},
		{"rate()", "41 01, 41 ffffffffffffffffff01", "span count overflows"},
		{"sum_over_time(span.v)", "42 01 808002 01", "sum is out of range"},
		{"sum_over_time(span.v)", "42 01 00, 42 01 0f 01", "sum is out of range"},
		{"sum_over_time(span.v)", "42 01 00, 42 01 fdff01 01", "sum is out of range"},
		{"histogram_over_time(span.v, 1)", "45 01 04", "bucket code is 2"},
		{"histogram_over_time(span.v)", "45 02 00", "multiset has 1 values"},
		{"histogram_over_time(span.v, 1)", "4a 01 05 00", "truncated"},
		{"histogram_over_time(span.v, 1)", "4a 01 02 0f 01 00, 4a 01 01 00 00", "sum is out of range"},
		{quantile, "46 02 00 02", "multiset has 1 values"},
		{quantile, "46 01 00 02, 46 02 00 02", "multiset has 2 values"},
		{quantile, "46 02 00 02 ffffffffffffffffff01", "overflows 64 bits"},
		{quantile, "46 01 00 02 00 ffffffffffffffffff01", "overflows 64 bits"},
		{quantile, "48 01 00 02, 48 01 00 02", "value kind 8 cannot be merged"},
		{distinct, "47 02 01 32 01 31", "not in ascending order"},
		{distinct, "47 01 01 31 01 32", "distinct set has 2 texts"},
	} {
		var values [][]byte
		for text := range strings.SplitSeq(testCase.values, ",") {
			values = append(values, decodeHex(t, text))
		}
		actual := processValues(parseRules(t, testCase.function), values...)
		if !errors.Is(actual, ErrCorrupt) || !strings.Contains(actual.Error(), testCase.expected) {
			t.Errorf("%s of %q: error is %v, expected ErrCorrupt with %q", testCase.function, testCase.values, actual, testCase.expected)
		}
	}
}

// A residual has no checksum, so a mutation may produce another valid residual.
func TestMutatedValuesAreValidOrCorrupt(t *testing.T) {
	for _, function := range allFunctions {
		ruleList := parseRules(t, function)
		options := FoldOptions{Exemplar: &otlp.TraceID{1}}
		valid := readFirstValue(t, foldNumbers(match.Compile(ruleList), options, parseNumbers(t, "3 3 -700 0.1 1e30")...))
		for offset := range valid {
			mutations := [][]byte{valid[:offset]}
			for _, replacement := range []byte{0, 1, 0x7f, 0x80, 0xff, valid[offset] ^ 1, valid[offset] ^ 0x10} {
				mutations = append(mutations, slices.Concat(valid[:offset], []byte{replacement}, valid[offset+1:]))
			}
			for _, mutated := range mutations {
				for _, actual := range []error{processValues(ruleList, mutated), processValues(ruleList, mutated, valid)} {
					if actual != nil && !errors.Is(actual, ErrCorrupt) {
						t.Fatalf("%s of %x: error is %v, expected nil or ErrCorrupt", function, mutated, actual)
					}
				}
			}
		}
	}
}

func TestInvalidKeys(t *testing.T) {
	ruleList := parseRules(t, "rate()")
	for expected, key := range map[string][]byte{
		"key has 1 bytes":                          {1},
		"rule version 0000000000000007 is unknown": AppendKeyPrefix(nil, 7),
		"has 0 labels, expected 1":                 AppendKeyPrefix(nil, ruleList[0].Version),
	} {
		_, actual := computeResults(ruleList, []sortedtable.Iterator{&singleRow{key: key, value: decodeHex(t, "41 01")}})
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("error is %v, expected %q", actual, expected)
		}
	}
}

func TestInputErrorSuppressesIncompleteRow(t *testing.T) {
	rows := MergeRows([]sortedtable.Iterator{&singleRow{err: io.ErrClosedPipe}, &singleRow{}})
	requireEqual(t, "Next", rows.Next(), false)
	_, actual := WriteRun(FinalizeRows(rows, makeRuleFinder(nil)))
	requireEqual(t, "error", actual, io.ErrClosedPipe)
}

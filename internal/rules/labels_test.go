package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func parseOneRule(keys string) ([]*Rule, error) {
	return Parse([]api.RuleFile{{Name: "rules.yaml", Content: "groups: [{name: test, rules: [{" + keys + "}]}]"}}, 60)
}

func TestInvalidLabelsAndExport(t *testing.T) {
	for keys, expected := range map[string]string{
		`record: r, expr: '{} | rate() by (name as partial)'`:                         `"partial" is reserved`,
		`record: r, expr: '{} | rate() by (name as __name__)'`:                        `"__name__" is reserved`,
		`record: r, expr: '{} | rate() by (name as le)'`:                              `"le" is reserved`,
		`record: r, expr: '{} | quantile_over_time(.a, 1) by (name as quantile)'`:     `"quantile" is reserved`,
		`record: r, expr: '{} | rate() by (name as http.route)'`:                      `"http.route" must match`,
		`record: r, expr: '{} | rate() by (name as größe)'`:                           `"größe" must match`,
		`record: r, expr: '{} | rate() by (name as team)', labels: {team: "pricing"}`: `"team" is both in by() and in labels`,
		`record: r, expr: '{} | rate()', export: never`:                               `export must be true or false`,
		`record: r, expr: '{} | rate()', export: `:                                    `export must be true or false`,
		`keep: r, expr: '{}', export: false`:                                          `export applies to recording rules only`,
	} {
		if _, err := parseOneRule(keys); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected it to contain %s", keys, err, expected)
		}
	}
}

func TestExportIsStoredAndChangesNoVersion(t *testing.T) {
	const keys = `record: r, expr: '{} | rate() by (replace(name, "a", "b") as operation)'`
	exported, exportedErr := parseOneRule(keys + ", export: true")
	unexported, unexportedErr := parseOneRule(keys + ", export: false")
	if exportedErr != nil || unexportedErr != nil {
		t.Fatal(exportedErr, unexportedErr)
	}
	decoded, err := DecodeUnparsedSet(EncodeSet(unexported))
	if err != nil || !decoded[0].SkipsExport || exported[0].SkipsExport || decoded[0].Version != exported[0].Version {
		t.Fatalf("error=%v decoded=%+v, expected SkipsExport and the version of %+v", err, decoded, exported[0])
	}
	changes := FormatChanges(Compare(exported, decoded))
	if len(changes) != 1 || changes[0].Before.Export != nil || *changes[0].After.Export || changes[0].After.GroupBy[0] != "operation" {
		t.Errorf("changes are %+v, expected one of export", changes)
	}
	if byteCount, err := MeasurePatterns(decoded); err != nil || byteCount == 0 {
		t.Errorf("error=%v pattern_bytes=%d, expected the pattern of replace() to count", err, byteCount)
	}
}

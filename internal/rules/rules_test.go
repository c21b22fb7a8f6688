package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/spanfold/spanfold/internal/api"
)

func parsePath(path string) ([]*Rule, error) {
	files, err := ReadFiles(path)
	if err != nil {
		return nil, err
	}
	return Parse(files, 60)
}

func loadExample(t *testing.T) []*Rule {
	t.Helper()
	ruleList, err := parsePath("testdata/quoting.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return ruleList
}

func checkError(t *testing.T, actual error, expected string) {
	t.Helper()
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Errorf("error is %v, expected it to contain %q", actual, expected)
	}
}

// The versions are part of the storage format: they must not change between releases.
func TestParseFillsDefaultsAndVersions(t *testing.T) {
	var actual []string
	for _, rule := range loadExample(t) {
		actual = append(actual, fmt.Sprintf("%s %s %s %t %v %d %d %d %s",
			rule.Name, rule.Group, rule.Team, rule.Keep, rule.Labels, rule.IntervalSeconds, rule.MaxGroups, rule.MaxBytes, rule.Version))
	}
	expected := []string{
		"quote:latency_seconds quoting pricing false map[] 300 1000000 67108864 29bf26f0ed5c0eb3",
		"errors_by_tier quoting pricing false map[priority:1 severity:page] 300 5000 67108864 ba1a9b0a10616057",
		"slow_quotes retention retention true map[] 60 1000000 67108864 6264051c798aba98",
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("rules are %q, expected %q", actual, expected)
	}
}

// Each "# error:" comment in the file states an error that is expected on its line.
func TestParseReportsAllErrors(t *testing.T) {
	files, err := ReadFiles("testdata/invalid.yaml")
	if err != nil {
		t.Fatal(err)
	}
	_, err = Parse(files, 60)
	actual := strings.Split(fmt.Sprint(err), "\n")
	for index, line := range strings.Split(files[0].Content, "\n") {
		for _, expected := range strings.Split(line, " # error: ")[1:] {
			position := fmt.Sprintf("testdata/invalid.yaml:%d: ", index+1)
			if len(actual) == 0 || !strings.HasPrefix(actual[0], position) || !strings.Contains(actual[0], expected) {
				t.Fatalf("remaining errors are %q, expected %s%s", actual, position, expected)
			}
			actual = actual[1:]
		}
	}
	if len(actual) > 0 {
		t.Errorf("unexpected errors %q", actual)
	}
}

func TestParseRejectsInvalidDocuments(t *testing.T) {
	for content, expected := range map[string]string{
		"groups: [{name: a, team: b, rules: []}, {name: a, rules: []}]": "a group has one team",
		"# comment\n":                          "a.yaml:1: the file is empty",
		"groups: []\n---\ngroup: []":           `a.yaml:3: unknown key "group"`,
		"groups:\n\t- name: a":                 `a.yaml:2: invalid YAML: found character that cannot start any token, at or after "\t- name: a"`,
		"groups: &a [{name: a, rules: *a}]":    `unknown key "name" in a rule`,
		"- record: a\n  expr: { .a } | rate()": "a.yaml:2: enclose expr in single quotes",
	} {
		_, err := Parse([]api.RuleFile{{Name: "a.yaml", Content: content}}, 0)
		checkError(t, err, expected)
	}
}

func TestParseResolvesMergeKeys(t *testing.T) {
	content := "groups: [{name: a, rules: [&base {record: a, expr: '{} | rate()', max_groups: 7}, {<<: *base, record: b}]}]"
	actual, err := Parse([]api.RuleFile{{Content: content}}, 0)
	if err != nil || actual[1].Name != "b" || actual[1].MaxGroups != 7 {
		t.Errorf("rules are %+v with error %v, expected rule b with max_groups 7", actual, err)
	}
}

func TestReadFiles(t *testing.T) {
	directory := t.TempDir()
	err := os.CopyFS(directory, fstest.MapFS{
		"b.yaml": {Data: []byte("\xff\xfeb\x00")}, "a/a.yml": {Data: []byte("\xef\xbb\xbfa")},
		"..data/b.yaml": {}, ".b.yaml": {}, "other/latin1.txt": {Data: []byte("a\n\xe9")},
	})
	if err != nil {
		t.Fatal(err)
	}
	expected := []api.RuleFile{{Name: filepath.Join(directory, "a", "a.yml"), Content: "a"}, {Name: filepath.Join(directory, "b.yaml"), Content: "b"}}
	if actual, err := ReadFiles(directory); !reflect.DeepEqual(actual, expected) {
		t.Errorf("files are %q with error %v, expected %q", actual, err, expected)
	}
	for path, expected := range map[string]string{"other": "contains no *.yaml", "other/latin1.txt": "latin1.txt:2: invalid UTF-8", "absent": "absent"} {
		_, err := ReadFiles(filepath.Join(directory, path))
		checkError(t, err, expected)
	}
}

func TestEncodeSetRoundTrip(t *testing.T) {
	for _, expected := range [][]*Rule{{}, loadExample(t)} {
		encoded := EncodeSet(expected)
		if actual, err := DecodeSet(encoded); !reflect.DeepEqual(actual, expected) {
			t.Errorf("rules are %v with error %v, expected %v", actual, err, expected)
		}
		for length := range encoded {
			_, err := DecodeSet(encoded[:length])
			checkError(t, err, "decode rule set")
		}
	}
	_, err := DecodeSet([]byte{5})
	checkError(t, err, "format version is 5, expected 1 to 6 other than 5")
}

func TestReadFilesSkipsOnlyTestFiles(t *testing.T) {
	directory := t.TempDir()
	err := os.CopyFS(directory, fstest.MapFS{
		"valid/load_test.yaml": {}, "valid/a.test.yaml": {Data: []byte("tests: []")}, "invalid/a.test.yaml": {Data: []byte("groups: []")},
	})
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadFiles(filepath.Join(directory, "valid")); len(actual) != 1 || filepath.Base(actual[0].Name) != "load_test.yaml" {
		t.Errorf("files are %q with error %v, expected load_test.yaml only", actual, err)
	}
	_, err = ReadFiles(directory)
	checkError(t, err, "a.test.yaml has rule groups")
}

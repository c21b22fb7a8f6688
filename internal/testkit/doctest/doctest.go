// Package doctest keeps the generated part of a documentation page equal to its source.
package doctest

import (
	"flag"
	"os"
	"strings"
	"testing"
)

const marker = "<!-- `make docs` generates the rest of this page. -->\n"

var shouldUpdate = flag.Bool("update-docs", false, "rewrite the generated parts of the documentation")

// CheckGeneratedText fails unless the page at path has expected after its marker. With -update-docs it rewrites the page.
func CheckGeneratedText(t *testing.T, path, expected string) {
	t.Helper()
	page, err := os.ReadFile(path)
	introduction, actual, hasMarker := strings.Cut(string(page), marker)
	switch {
	case err != nil:
		t.Fatal(err)
	case !hasMarker:
		t.Fatalf("%s lacks the line %q", path, marker)
	case *shouldUpdate:
		if err := os.WriteFile(path, []byte(introduction+marker+expected), 0o644); err != nil {
			t.Fatal(err)
		}
	case actual != expected:
		t.Errorf("%s is outdated: run `make docs`", path)
	}
}

// FormatRow returns one line of a Markdown table.
func FormatRow(cells ...string) string {
	row := "|"
	for _, cell := range cells {
		row += " " + strings.ReplaceAll(cell, "|", `\|`) + " |"
	}
	return row + "\n"
}

// FormatCode returns text as a code span, or nothing for an empty text.
func FormatCode(text string) string {
	if text == "" {
		return ""
	}
	return "`" + text + "`"
}

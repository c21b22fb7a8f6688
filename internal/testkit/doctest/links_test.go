package doctest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	repository = os.DirFS("../../..")
	// skippedDirectories hold build output and the files of other projects.
	skippedDirectories = []string{".git", ".tools", "bin", "dist", "node_modules"}
	sourceExtensions   = []string{".go", ".js", ".json", ".sh", ".yaml", ".yml"}

	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^):]+)\)`) // A colon marks an absolute URL.
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// pagePathPattern matches a page's path from the repository root, as in a comment or an alert's runbook_url.
	pagePathPattern    = regexp.MustCompile(`\b((?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// hasAnchor reports whether GitHub derives anchor from a heading of page.
func hasAnchor(page []byte, anchor string) bool {
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(page), ""), -1)
	return slices.ContainsFunc(headings, func(match []string) bool {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		return strings.ReplaceAll(words, " ", "-") == anchor
	})
}

func hasTarget(files fs.FS, target string) bool {
	name, anchor, _ := strings.Cut(target, "#")
	if anchor == "" {
		_, err := fs.Stat(files, name)
		return err == nil
	}
	page, err := fs.ReadFile(files, name)
	return err == nil && hasAnchor(page, anchor)
}

// listTargets returns the paths from the root, with their anchors, to which the file name refers.
func listTargets(name, content string) (targets []string) {
	if path.Ext(name) != ".md" {
		for line := range strings.Lines(content) {
			if strings.Contains(line, ".md") {
				targets = append(targets, pagePathPattern.FindAllString(line, -1)...)
			}
		}
		return targets
	}
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(content, ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		if strings.HasPrefix(match[1], "#") {
			targets = append(targets, name+match[1])
		} else {
			targets = append(targets, path.Join(path.Dir(name), match[1]))
		}
	}
	return targets
}

// findBrokenLinks returns "FILE: TARGET" for each reference to a missing file or heading.
func findBrokenLinks(t *testing.T, files fs.FS) (brokenLinks []string) {
	t.Helper()
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch extension := path.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case entry.IsDir(), extension != ".md" && !slices.Contains(sourceExtensions, extension):
			return nil
		}
		content, err := fs.ReadFile(files, name)
		for _, target := range listTargets(name, string(content)) {
			if !hasTarget(files, target) {
				brokenLinks = append(brokenLinks, name+": "+target)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return brokenLinks
}

func TestLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, repository) {
		t.Errorf("%s does not exist", link)
	}
}

func TestBrokenLinksAreReported(t *testing.T) {
	const directory = "docs/" // TestLinksResolve would report a whole path in this file.
	page := "# The `--hold` flag\n```\n# Comment\n[a](code.md)\n```\n`[b](span.md)` [c](https://example.com/c.md)\n" +
		"[d](#the---hold-flag) [e](../main.go) [f](#comment) [g](missing.md)"
	actual := findBrokenLinks(t, fstest.MapFS{
		directory + "page.md": {Data: []byte(page)},
		"main.go":             {Data: []byte("// See " + directory + "page.md and " + directory + "old.md.")},
	})
	expected := []string{
		directory + "page.md: " + directory + "page.md#comment",
		directory + "page.md: " + directory + "missing.md",
		"main.go: " + directory + "old.md",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}

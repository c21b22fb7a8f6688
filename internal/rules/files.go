package rules

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

var (
	yamlNamePattern  = regexp.MustCompile(`(?i)\.ya?ml$`)
	testNamePattern  = regexp.MustCompile(`(?i)\.test\.ya?ml$`)
	groupsKeyPattern = regexp.MustCompile(`(?m)^groups\s*:`)
)

// ReadFiles reads the file at path or, if path is a directory, every *.yaml and
// *.yml file below it, except for test files. The order is lexical, with linked directories last.
func ReadFiles(path string) ([]api.RuleFile, error) {
	paths, err := listFiles(path, yamlNamePattern)
	if err != nil {
		return nil, fmt.Errorf("read rule files: %w", err)
	}
	var files []api.RuleFile
	for _, filePath := range paths {
		switch content, err := yamlfile.ReadText(filePath); {
		case err != nil:
			return nil, err
		case filePath == path || !testNamePattern.MatchString(filePath):
			files = append(files, api.RuleFile{Name: filePath, Content: content})
		case groupsKeyPattern.MatchString(content): // Skipping it would let --prune delete its rules.
			return nil, fmt.Errorf("%s has rule groups, but *.test.yaml and *.test.yml are reserved for test files; rename it", filePath)
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("directory %s contains no *.yaml or *.yml rule file", path)
	}
	return files, nil
}

// ListTestFiles returns path or, if it is a directory, every *.test.yaml and *.test.yml file below it.
func ListTestFiles(path string) ([]string, error) {
	paths, err := listFiles(path, testNamePattern)
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("directory %s contains no *.test.yaml or *.test.yml file", path)
	}
	return paths, err
}

// listFiles follows symbolic links. It skips entries whose names start with a dot, such as the duplicate
// "..data" tree of a Kubernetes ConfigMap volume.
func listFiles(path string, namePattern *regexp.Regexp) ([]string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return []string{path}, nil
	}
	walker := directoryWalker{namePattern: namePattern, pendingDirectories: []string{path}}
	for index := 0; index < len(walker.pendingDirectories); index++ {
		if err := walker.walkDirectory(walker.pendingDirectories[index]); err != nil {
			return nil, err
		}
	}
	return walker.filePaths, nil
}

// directoryWalker reads each directory once, so a cycle or a second link to a directory repeats no file.
type directoryWalker struct {
	namePattern *regexp.Regexp
	// pendingDirectories defers the links, so that a directory is read under its own path if it has one in the tree.
	pendingDirectories []string
	visitedDirectories []fs.FileInfo
	filePaths          []string
}

func (walker *directoryWalker) walkDirectory(directory string) error {
	info, err := os.Stat(directory)
	isSame := func(visited fs.FileInfo) bool { return os.SameFile(visited, info) }
	if err != nil || slices.ContainsFunc(walker.visitedDirectories, isSame) {
		return err
	}
	walker.visitedDirectories = append(walker.visitedDirectories, info)
	entries, err := os.ReadDir(directory)
	for index := 0; err == nil && index < len(entries); index++ {
		if entry := entries[index]; !strings.HasPrefix(entry.Name(), ".") {
			err = walker.visitEntry(filepath.Join(directory, entry.Name()), entry)
		}
	}
	return err
}

func (walker *directoryWalker) visitEntry(path string, entry fs.DirEntry) error {
	if entry.IsDir() {
		return walker.walkDirectory(path)
	}
	if entry.Type()&fs.ModeSymlink != 0 {
		target, err := os.Stat(path)
		if err != nil { // The target may be a directory of rules, which --prune would delete.
			return fmt.Errorf("follow symbolic link: %w", err)
		}
		if target.IsDir() {
			walker.pendingDirectories = append(walker.pendingDirectories, path)
			return nil
		}
	}
	if walker.namePattern.MatchString(path) {
		walker.filePaths = append(walker.filePaths, path)
	}
	return nil
}

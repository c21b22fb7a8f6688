package rules

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/spanfold/spanfold/internal/api"
)

// ReadFiles reads the file at path or, if path is a directory, every *.yaml and
// *.yml file below it in lexical order. It skips entries whose names start with
// a dot, such as the duplicate "..data" tree of a Kubernetes ConfigMap volume.
func ReadFiles(path string) ([]api.RuleFile, error) {
	paths, err := listFiles(path)
	if err != nil {
		return nil, fmt.Errorf("read rule files: %w", err)
	}
	files := make([]api.RuleFile, len(paths))
	for index, filePath := range paths {
		content, err := readText(filePath)
		if err != nil {
			return nil, err
		}
		files[index] = api.RuleFile{Name: filePath, Content: content}
	}
	return files, nil
}

func listFiles(path string) ([]string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return []string{path}, nil
	}
	var paths []string
	err = fs.WalkDir(os.DirFS(path), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err != nil || relativePath == "." {
			return err
		}
		isHidden := strings.HasPrefix(entry.Name(), ".")
		if isHidden && entry.IsDir() {
			return fs.SkipDir
		}
		extension := strings.ToLower(filepath.Ext(relativePath))
		if !isHidden && !entry.IsDir() && (extension == ".yaml" || extension == ".yml") {
			paths = append(paths, filepath.Join(path, relativePath))
		}
		return nil
	})
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("directory %s contains no *.yaml or *.yml file", path)
	}
	return paths, err
}

// readText returns a file's content as UTF-8. Invalid bytes are an error here,
// because JSON encoding for the API would silently replace them.
func readText(path string) (string, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read rule file: %w", err)
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(encoded))
	if err != nil {
		return "", fmt.Errorf("decode rule file %s: %w", path, err)
	}
	for index, line := range strings.Split(text, "\n") {
		if !utf8.ValidString(line) {
			return "", &FileError{File: path, Line: index + 1, Cause: "invalid UTF-8; save the file with UTF-8 encoding"}
		}
	}
	return text, nil
}

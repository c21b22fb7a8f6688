package rules

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// FileError is one error in a rule file.
type FileError struct {
	File  string
	Line  int
	Cause string
}

func (e *FileError) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause) }

// yamlReader reads typed values from the YAML nodes of one file. It collects
// errors and returns zero values, so that one pass reports every error.
type yamlReader struct {
	fileName string
	errors   []*FileError
}

// mapping holds the values of a YAML mapping by key, with aliases and merge keys resolved.
type mapping map[string]*yaml.Node

var yamlErrorPattern = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line ([0-9]+): )?(.*)$`)

func (r *yamlReader) reportErrorf(line int, format string, arguments ...any) {
	r.errors = append(r.errors, &FileError{File: r.fileName, Line: line, Cause: fmt.Sprintf(format, arguments...)})
}

// reportYAMLError records an error of the YAML library, which has line numbers only in its messages.
func (r *yamlReader) reportYAMLError(defaultLine int, err error) {
	messages := []string{err.Error()}
	if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		messages = typeError.Errors
	}
	for _, message := range messages {
		submatches := yamlErrorPattern.FindStringSubmatch(message)
		line, err := strconv.Atoi(submatches[1])
		if err != nil {
			line = defaultLine
		}
		r.reportErrorf(line, "invalid YAML: %s", submatches[2])
	}
}

// readDocuments returns the root node of each nonempty document that precedes the first syntax error.
func (r *yamlReader) readDocuments(content string) []*yaml.Node {
	var roots []*yaml.Node
	decoder := yaml.NewDecoder(strings.NewReader(content))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); err != nil {
			if !errors.Is(err, io.EOF) {
				r.reportYAMLError(1, err)
			}
			return roots
		}
		if len(document.Content) > 0 && !isNull(document.Content[0]) {
			roots = append(roots, document.Content[0])
		}
	}
}

func isNull(node *yaml.Node) bool { return node == nil || node.ShortTag() == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// readMapping returns nil if node is not a valid mapping. If validKeys is not empty, other keys are errors.
func (r *yamlReader) readMapping(node *yaml.Node, description string, validKeys ...string) mapping {
	if node = resolveAlias(node); node.Kind != yaml.MappingNode {
		r.reportErrorf(node.Line, "%s must be a mapping of keys to values", description)
		return nil
	}
	var decoded map[string]yaml.Node
	if err := node.Decode(&decoded); err != nil {
		r.reportYAMLError(node.Line, err)
		return nil
	}
	values := make(mapping, len(decoded))
	for _, key := range slices.Sorted(maps.Keys(decoded)) {
		value := decoded[key]
		if len(validKeys) > 0 && !slices.Contains(validKeys, key) {
			r.reportErrorf(findKeyLine(node, key), "unknown key %q in %s; the valid keys are %s", key, description, strings.Join(validKeys, ", "))
		}
		values[key] = resolveAlias(&value)
	}
	return values
}

// findKeyLine returns the line of key in the mapping node, or the mapping's line for a merged key.
func findKeyLine(node *yaml.Node, key string) int {
	for pair := range slices.Chunk(node.Content, 2) {
		if pair[0].Value == key {
			return pair[0].Line
		}
	}
	return node.Line
}

// readList returns the elements of the required list values[key]; null is an empty list.
func (r *yamlReader) readList(parent *yaml.Node, values mapping, key string) []*yaml.Node {
	switch node := values[key]; {
	case node == nil:
		r.reportErrorf(parent.Line, "missing key %q", key)
	case node.Kind == yaml.SequenceNode:
		return node.Content
	case !isNull(node):
		r.reportErrorf(node.Line, "%s must be a list", key)
	}
	return nil
}

// readString returns the required, nonempty scalar values[key], or "" after an error.
func (r *yamlReader) readString(parent *yaml.Node, values mapping, key string) string {
	switch node := values[key]; {
	case node == nil:
		r.reportErrorf(parent.Line, "missing key %q", key)
	case node.Kind != yaml.ScalarNode:
		r.reportErrorf(node.Line, "%s must be a string; enclose a value that starts with { or [ in single quotes", key)
	case isNull(node) || strings.TrimSpace(node.Value) == "":
		r.reportErrorf(node.Line, "%s must not be empty", key)
	default:
		return node.Value
	}
	return ""
}

// readPositiveInteger returns values[key], or defaultValue if the key is absent.
func (r *yamlReader) readPositiveInteger(values mapping, key string, defaultValue int64) int64 {
	node := values[key]
	if node == nil {
		return defaultValue
	}
	value, err := strconv.ParseInt(strings.ReplaceAll(node.Value, "_", ""), 10, 64)
	if err != nil || value <= 0 {
		r.reportErrorf(node.Line, "%s must be a positive decimal integer, found %q", key, node.Value)
	}
	return value
}

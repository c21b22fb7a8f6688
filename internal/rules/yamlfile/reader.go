// Package yamlfile reads typed values from YAML files, and reports each error with its file and line.
package yamlfile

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

// Error is one error in a file.
type Error struct {
	File  string
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause) }

// Reader reads typed values from the YAML nodes of one file. It collects
// errors and returns zero values, so that one pass reports every error.
type Reader struct {
	FileName string
	errors   []*Error
	usage    usage
}

// Mapping holds the values of a YAML mapping by key, with aliases and merge keys resolved.
type Mapping map[string]*yaml.Node

// ListKeys returns the keys in ascending order.
func (m Mapping) ListKeys() []string { return slices.Sorted(maps.Keys(m)) }

var yamlErrorPattern = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line ([0-9]+): )?(.*)$`)

// Err joins the reported errors in line order.
func (r *Reader) Err() error {
	slices.SortStableFunc(r.errors, func(a, b *Error) int { return a.Line - b.Line })
	joined := make([]error, len(r.errors))
	for index, fileError := range r.errors {
		joined[index] = fileError
	}
	return errors.Join(joined...)
}

// ReportErrorf records an error.
func (r *Reader) ReportErrorf(line int, format string, arguments ...any) {
	if r.admitError() {
		r.errors = append(r.errors, &Error{File: r.FileName, Line: line, Cause: fmt.Sprintf(format, arguments...)})
	}
}

// reportYAMLError records an error of the YAML library, which has line numbers only in its messages.
func (r *Reader) reportYAMLError(defaultLine int, err error) {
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
		r.ReportErrorf(line, "invalid YAML: %s", submatches[2])
	}
}

// reportSyntaxError quotes the line of the error, which reveals tabs and non-breaking spaces.
func (r *Reader) reportSyntaxError(content string, err error) {
	r.reportYAMLError(1, err)
	if lines, reported := strings.Split(content, "\n"), r.errors[len(r.errors)-1]; reported.Line >= 1 && reported.Line <= len(lines) {
		reported.Cause += fmt.Sprintf(", at or after %.80q", lines[reported.Line-1])
	}
}

// ReadDocuments returns the root node of each nonempty document that precedes the first syntax error.
func (r *Reader) ReadDocuments(content string) []*yaml.Node {
	if !r.admitText(content) {
		return nil
	}
	var roots []*yaml.Node
	anchorBytes := map[*yaml.Node]int{}
	decoder := yaml.NewDecoder(strings.NewReader(content))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); err != nil {
			if !errors.Is(err, io.EOF) {
				r.reportSyntaxError(content, err)
			}
			return roots
		}
		if len(document.Content) > 0 && !IsNull(document.Content[0]) && r.admitNode(document.Content[0], anchorBytes) {
			roots = append(roots, document.Content[0])
		}
	}
}

// ReadSingleDocument returns the root node of the only document, or nil after an error.
func (r *Reader) ReadSingleDocument(content string) *yaml.Node {
	roots := r.ReadDocuments(content)
	if len(r.errors) == 0 && len(roots) != 1 {
		r.ReportErrorf(1, "the file has %d YAML documents, expected 1", len(roots))
	}
	if len(r.errors) > 0 {
		return nil
	}
	return roots[0]
}

// IsNull reports whether node is absent or null.
func IsNull(node *yaml.Node) bool { return node == nil || node.ShortTag() == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// ReadMapping returns nil if node is not a valid mapping. If validKeys is not empty, other keys are errors.
func (r *Reader) ReadMapping(node *yaml.Node, description string, validKeys ...string) Mapping {
	if node = resolveAlias(node); node.Kind != yaml.MappingNode {
		r.ReportErrorf(node.Line, "%s must be a mapping of keys to values", description)
		return nil
	}
	var decoded map[string]yaml.Node
	if err := node.Decode(&decoded); err != nil {
		r.reportYAMLError(node.Line, err)
		return nil
	}
	values := make(Mapping, len(decoded))
	for _, key := range slices.Sorted(maps.Keys(decoded)) {
		value := decoded[key]
		if len(validKeys) > 0 && !slices.Contains(validKeys, key) {
			r.ReportErrorf(FindKeyLine(node, key), "unknown key %q in %s; the valid keys are %s", key, description, strings.Join(validKeys, ", "))
		}
		values[key] = resolveAlias(&value)
	}
	return values
}

// FindKeyLine returns the line of key in the mapping node, or the mapping's line for a merged key.
func FindKeyLine(node *yaml.Node, key string) int {
	for pair := range slices.Chunk(node.Content, 2) {
		if pair[0].Value == key {
			return pair[0].Line
		}
	}
	return node.Line
}

// ReadList returns the elements of the required list values[key]; null is an empty list.
func (r *Reader) ReadList(parent *yaml.Node, values Mapping, key string) []*yaml.Node {
	switch node := values[key]; {
	case node == nil:
		r.ReportErrorf(parent.Line, "missing key %q", key)
	case node.Kind == yaml.SequenceNode:
		elements := make([]*yaml.Node, len(node.Content))
		for index, element := range node.Content {
			elements[index] = resolveAlias(element)
		}
		return elements
	case !IsNull(node):
		r.ReportErrorf(node.Line, "%s must be a list", key)
	}
	return nil
}

// ReadOptionalList is ReadList for a key that may be absent.
func (r *Reader) ReadOptionalList(values Mapping, key string) []*yaml.Node {
	if values[key] == nil {
		return nil
	}
	return r.ReadList(values[key], values, key)
}

// ReadOptionalMapping is ReadMapping for a node that may be absent or null.
func (r *Reader) ReadOptionalMapping(node *yaml.Node, description string, validKeys ...string) Mapping {
	if IsNull(node) {
		return nil
	}
	return r.ReadMapping(node, description, validKeys...)
}

// Decode stores node in target, unless node is absent or null.
func (r *Reader) Decode(node *yaml.Node, target any) {
	if IsNull(node) {
		return
	}
	if err := node.Decode(target); err != nil {
		r.reportYAMLError(node.Line, err)
	}
}

// ReadString returns the required, nonempty scalar values[key], or "" after an error.
func (r *Reader) ReadString(parent *yaml.Node, values Mapping, key string) string {
	switch node := values[key]; {
	case node == nil:
		r.ReportErrorf(parent.Line, "missing key %q", key)
	case node.Kind != yaml.ScalarNode:
		r.ReportErrorf(node.Line, "%s must be a string; enclose a value that starts with { or [ in single quotes", key)
	case IsNull(node) || strings.TrimSpace(node.Value) == "":
		r.ReportErrorf(node.Line, "%s must not be empty", key)
	default:
		return node.Value
	}
	return ""
}

// ReadPositiveInteger returns values[key], or defaultValue if the key is absent.
func (r *Reader) ReadPositiveInteger(values Mapping, key string, defaultValue int64) int64 {
	node := values[key]
	if node == nil {
		return defaultValue
	}
	value, err := strconv.ParseInt(strings.ReplaceAll(node.Value, "_", ""), 10, 64)
	if err != nil || value <= 0 {
		r.ReportErrorf(node.Line, "%s must be a positive decimal integer, found %q", key, node.Value)
	}
	return value
}

// ReadBoolean returns values[key], or defaultValue if the key is absent.
func (r *Reader) ReadBoolean(values Mapping, key string, defaultValue bool) bool {
	value := defaultValue
	if node := values[key]; node != nil && (IsNull(node) || node.Decode(&value) != nil) {
		r.ReportErrorf(node.Line, "%s must be true or false without quotes, found %q", key, node.Value)
	}
	return value
}

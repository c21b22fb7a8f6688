package yamlfile

import (
	"strings"

	"go.yaml.in/yaml/v3"
)

// The limits apply to all files of a Reader together. docs/reference/limits.md lists them.
const (
	// The YAML library allocates about 200 bytes per node, and at most two nodes per indicator.
	indicators        = ",:-?[{"
	maxIndicatorCount = 1_000_000
	// maxExpandedBytes limits the text with every alias expanded, plus nodeOverheadBytes per node.
	maxExpandedBytes  = 64 << 20
	nodeOverheadBytes = 32
	// The library compares all pairs of a mapping's keys, and formats an error for each equal pair.
	maxKeyCount           = 1024
	maxKeyOccurrenceCount = 4
	maxErrorCount         = 10_000
)

// usage counts what a Reader has used of the limits.
type usage struct{ indicatorCount, expandedBytes, errorCount int }

// StartFile discards the errors of the previous file, which still counts against the limits.
func (r *Reader) StartFile(fileName string) { *r = Reader{FileName: fileName, usage: r.usage} }

// admitError reports whether to record another error. The first of each file is always recorded.
func (r *Reader) admitError() bool {
	r.usage.errorCount++
	return r.usage.errorCount <= maxErrorCount || len(r.errors) == 0
}

// admitText reports whether content may be parsed, or else records an error.
func (r *Reader) admitText(content string) bool {
	for _, indicator := range indicators {
		r.usage.indicatorCount += strings.Count(content, string(indicator))
	}
	if r.usage.indicatorCount > maxIndicatorCount {
		r.ReportErrorf(1, "the files have %d of the characters %q, the limit is %d", r.usage.indicatorCount, indicators, maxIndicatorCount)
	}
	return r.usage.indicatorCount <= maxIndicatorCount
}

// admitNode reports whether node may be decoded, or else records an error. anchorBytes holds the
// expanded size of each anchored node that has been visited.
func (r *Reader) admitNode(node *yaml.Node, anchorBytes map[*yaml.Node]int) bool {
	previousBytes := r.usage.expandedBytes
	if r.usage.expandedBytes += nodeOverheadBytes + len(node.Value) + anchorBytes[node.Alias]; r.usage.expandedBytes > maxExpandedBytes {
		r.ReportErrorf(node.Line, "with their aliases expanded, the files exceed the limit of %d bytes", maxExpandedBytes)
		return false
	}
	if node.Kind == yaml.MappingNode && !r.admitKeys(node) {
		return false
	}
	for _, child := range node.Content {
		if !r.admitNode(child, anchorBytes) {
			return false
		}
	}
	if node.Anchor != "" {
		anchorBytes[node] = r.usage.expandedBytes - previousBytes
	}
	return true
}

func (r *Reader) admitKeys(mapping *yaml.Node) bool {
	keyCount := len(mapping.Content) / 2
	if keyCount > maxKeyCount {
		r.ReportErrorf(mapping.Line, "the mapping has %d keys, the limit is %d", keyCount, maxKeyCount)
		return false
	}
	occurrenceCounts := map[string]int{}
	for index := range keyCount {
		key := mapping.Content[2*index]
		if occurrenceCounts[key.Value]++; occurrenceCounts[key.Value] > maxKeyOccurrenceCount {
			r.ReportErrorf(key.Line, "invalid YAML: mapping key %.80q is already defined", key.Value)
			return false
		}
	}
	return true
}

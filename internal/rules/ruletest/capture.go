package ruletest

import (
	"math"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// capture holds the OTLP files of one test.
type capture struct {
	paths []string
	// originSeconds is the Unix time of the test's window 0s: the start of the window in which the first span ends.
	originSeconds int64
}

// resolvePath returns the path that node names, which is relative to the test file.
func (p *fileParser) resolvePath(node *yaml.Node, description string) string {
	path := p.readText(node, description)
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(p.directory, path)
}

// parseCapture reads each file once, to report its errors and to find its first span.
func (p *fileParser) parseCapture(values yamlfile.Mapping) capture {
	var parsed capture
	firstEnd := uint64(math.MaxUint64)
	for _, node := range p.ReadOptionalList(values, "captures") {
		file := capture{paths: []string{p.resolvePath(node, "an element of captures")}}
		previousCount := p.spanCount
		err := file.readSpans(func(span *otlp.Span) error {
			firstEnd, p.spanCount = min(firstEnd, span.EndUnixNanos), p.spanCount+1
			if p.spanCount > maxSpanCount {
				return errTooManySpans
			}
			return nil
		})
		if err != nil {
			p.ReportErrorf(node.Line, "%v", err)
		} else if p.spanCount == previousCount {
			p.ReportErrorf(node.Line, "%s has no valid span", file.paths[0])
		}
		parsed.paths = append(parsed.paths, file.paths...)
	}
	parsed.originSeconds = int64(firstEnd/1e9) / p.windowSeconds * p.windowSeconds
	return parsed
}

// readSpans omits the spans that a collector rejects in any window.
func (files capture) readSpans(visit func(*otlp.Span) error) error {
	var scanner otlp.Scanner
	for _, path := range files.paths {
		err := otlpfile.ReadFile(path, func(request []byte) error {
			return scanner.Scan(request, func(span *otlp.Span) error {
				if span.Defect != "" || span.EndUnixNanos == 0 {
					return nil
				}
				return visit(span)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitUniqueSpans omits duplicates, as a cluster does. end is the time since originSeconds.
func (files capture) visitUniqueSpans(visit func(span *otlp.Span, end time.Duration) error) error {
	type identity struct {
		traceID otlp.TraceID
		hash    uint64
	}
	isVisited := map[identity]bool{}
	return files.readSpans(func(span *otlp.Span) error {
		key := identity{traceID: span.TraceID, hash: span.ComputeIdentity()}
		if isVisited[key] {
			return nil
		}
		isVisited[key] = true
		return visit(span, time.Duration(min(span.EndUnixNanos-uint64(files.originSeconds)*1e9, math.MaxInt64)))
	})
}

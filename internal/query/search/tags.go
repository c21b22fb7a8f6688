package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// tagScanDuration is the time after which a tag listing starts no more jobs. Editors request tags while the user types.
const tagScanDuration = 2 * time.Second

// maxRedundantSpanCount is the number of consecutive matching spans without a new tag at which the scan of a block stops.
const maxRedundantSpanCount = 25_000

// TagQuery lists attribute keys, or the values of one field, over the spans that satisfy Filter.
type TagQuery struct {
	Filter string `json:"filter"`
	// Field selects its values. If it is nil, Scopes selects the attribute keys of those scopes.
	Field  *traceql.Field  `json:"field"`
	Scopes []traceql.Scope `json:"scopes"`
	Limit  int             `json:"limit"`
}

// Tag is an attribute key with its Scope, or a value with its Type: string, int, float, bool or keyword.
type Tag struct {
	Scope traceql.Scope `json:"scope,omitempty"`
	Type  string        `json:"type,omitempty"`
	Text  string        `json:"text"`
}

// TagResult holds distinct tags, sorted by text.
type TagResult struct {
	Tags        []Tag
	Coverage    Coverage
	IsTruncated bool // There may be other tags.
}

// ParseField parses one attribute or intrinsic, as it is written in a filter.
func ParseField(text string) (traceql.Field, error) {
	query, err := traceql.Parse("{} | rate() by (" + text + "\n)")
	if err != nil || query.GroupBy[0].HasLabel || query.GroupBy[0].Key != text {
		return traceql.Field{}, api.NewBadRequestError(fmt.Errorf("tag %.200q is not a field of one span, such as name or resource.service.name", text))
	}
	return query.GroupBy[0].Expression.(traceql.Field), nil
}

// ListTags scans blocks, newest first, until it has more than query.Limit tags or tagScanDuration has passed.
func (searcher *Searcher) ListTags(ctx context.Context, times TimeRange, query TagQuery) (TagResult, error) {
	if _, err := ParseFilter(query.Filter); err != nil {
		return TagResult{}, err
	}
	return runOperation(ctx, searcher, func(current *operation) (TagResult, error) {
		blocks, err := current.selectBlocks(state.CollectionBlocks, times)
		if err != nil {
			return TagResult{}, err
		}
		distinct, deadline := map[Tag]bool{}, current.measureElapsed()+tagScanDuration
		err = scanBlocks(current, transport.MethodListTags, job[TagQuery]{Times: times, Parameters: query}, blocks, func(found []Tag) bool {
			for _, tag := range found {
				distinct[tag] = true
			}
			return len(distinct) > query.Limit || current.measureElapsed() > deadline
		})
		tags := slices.SortedFunc(maps.Keys(distinct), func(left, right Tag) int {
			return cmp.Or(cmp.Compare(left.Text, right.Text), cmp.Compare(left.Scope, right.Scope), cmp.Compare(left.Type, right.Type))
		})
		isTruncated := len(tags) > query.Limit || current.coverage.ScannedBlockCount < len(blocks)
		return TagResult{Tags: tags[:min(len(tags), query.Limit)], Coverage: current.coverage, IsTruncated: isTruncated}, err
	})
}

// tagCollector collects the distinct tags of one block.
type tagCollector struct {
	field   *traceql.Field
	tags    []Tag
	isAdded map[Tag]bool
	// redundantSpanCount counts the spans since the last new tag.
	redundantSpanCount int
}

func scanForTags(scan *blockScan, query TagQuery) ([]Tag, error) {
	filter, err := ParseFilter(query.Filter)
	if err != nil {
		return nil, err
	}
	collector := &tagCollector{field: query.Field, isAdded: map[Tag]bool{}}
	sources := collector.listSources(query.Scopes)
	checkLimits := func() error {
		if len(collector.tags) > query.Limit || collector.redundantSpanCount > maxRedundantSpanCount {
			return errLimitReached
		}
		return nil
	}
	if query.Field != nil {
		stored, isSingle := findSingleField(traceql.AppendFields([]traceql.Field{*query.Field}, filter))
		if isSingle && isHeaderPart(stored.Part) {
			err = scan.visitHeaders(stored.Part, filter, func(span *otlp.Span) error {
				sources[0].Test(span)
				return checkLimits()
			})
			return collector.tags, scan.recordTruncation(err)
		}
	}
	for _, source := range sources {
		scan.projection.AddField(source.Field)
	}
	err = scan.visitMatches(filter, func(cursor *traceblock.Cursor) error {
		for _, source := range sources {
			source.Evaluate(cursor)
		}
		collector.redundantSpanCount++
		return checkLimits()
	})
	return collector.tags, err
}

// listSources returns predicates that add the tags of a span, so that each stored value is read once.
func (collector *tagCollector) listSources(scopes []traceql.Scope) (sources []*traceblock.Predicate) {
	addSource := func(field traceblock.Field, addTags func(*otlp.Span)) {
		sources = append(sources, &traceblock.Predicate{Field: field, Test: func(span *otlp.Span) bool {
			addTags(span)
			return true
		}})
	}
	switch field := collector.field; {
	case field == nil:
	case field.Intrinsic != traceql.IntrinsicNone:
		evaluator := compileFilter(trueLiteral, *field)
		addSource(locateField(*field), func(span *otlp.Span) { collector.addIntrinsicValues(evaluator, span) })
		return sources
	case field.Scope == traceql.ScopeSpanOrResource:
		scopes = []traceql.Scope{traceql.ScopeSpan, traceql.ScopeResource}
	default:
		scopes = []traceql.Scope{field.Scope}
	}
	for _, scope := range scopes {
		stored := traceblock.Field{Part: partsByScope[scope]}
		if collector.field != nil {
			stored = locateField(traceql.Field{Scope: scope, Attribute: collector.field.Attribute})
		} else if scope == traceql.ScopeSpan || scope == traceql.ScopeSpanOrResource {
			stored.Part = traceblock.PartAttributeKeys
		}
		addSource(stored, func(span *otlp.Span) { collector.addScope(span, scope) })
	}
	return sources
}

func (collector *tagCollector) addTag(scope traceql.Scope, valueType string, text []byte) {
	if len(text) > 0 && len(text) <= maxTextBytes && !collector.isAdded[Tag{Scope: scope, Type: valueType, Text: string(text)}] {
		tag := Tag{Scope: scope, Type: valueType, Text: string(text)}
		collector.tags, collector.isAdded[tag], collector.redundantSpanCount = append(collector.tags, tag), true, 0
	}
}

// addIntrinsicValues adds the label that evaluator gives span. A label has the value of one event or link, so the
// span is evaluated once with each.
func (collector *tagCollector) addIntrinsicValues(evaluator *match.Evaluator, span *otlp.Span) {
	addLabel := func() { collector.addIntrinsic(match.DecodeGroupKey(evaluator.Evaluate(span)[0].GroupKey)[0]) }
	addEachMessage := func(messages *[][]byte) {
		all := *messages
		for index := range all {
			*messages = all[index : index+1]
			addLabel()
		}
		*messages = all
	}
	switch collector.field.Scope {
	case traceql.ScopeEvent:
		addEachMessage(&span.Events)
	case traceql.ScopeLink:
		addEachMessage(&span.Links)
	default:
		addLabel()
	}
}

func (collector *tagCollector) addIntrinsic(label string) {
	switch collector.field.Type() {
	case traceql.TypeString:
		collector.addTag(0, "string", []byte(label))
	case traceql.TypeNumber:
		collector.addTag(0, "int", []byte(label))
	default:
		collector.addTag(0, "keyword", []byte(label))
	}
}

func (collector *tagCollector) addScope(span *otlp.Span, scope traceql.Scope) {
	addMessages := func(attributesFieldNumber int, messages ...[]byte) {
		for _, message := range messages {
			for attribute := range otlp.IterateField(message, attributesFieldNumber) {
				collector.addAttribute(scope, attribute)
			}
		}
	}
	switch scope {
	case traceql.ScopeResource:
		addMessages(1, span.Envelope.Resource)
	case traceql.ScopeInstrumentation:
		addMessages(3, span.Envelope.Scope)
	case traceql.ScopeEvent:
		addMessages(3, span.Events...)
	case traceql.ScopeLink:
		addMessages(4, span.Links...)
	default:
		for _, attribute := range span.Attributes {
			collector.addAttribute(scope, attribute)
		}
	}
}

func (collector *tagCollector) addAttribute(scope traceql.Scope, attribute []byte) {
	key, anyValue := otlp.SplitAttribute(attribute)
	if collector.field == nil {
		collector.addTag(scope, "", key)
	} else if string(key) == collector.field.Attribute {
		collector.addValue(anyValue)
	}
}

// addValue adds a scalar, or the elements of an array. It omits maps and bytes, which no filter can compare.
func (collector *tagCollector) addValue(anyValue []byte) {
	var buffer [32]byte
	switch value := otlp.DecodeValue(anyValue); value.Type {
	case otlp.ValueString:
		collector.addTag(0, "string", value.Bytes)
	case otlp.ValueInt:
		collector.addTag(0, "int", strconv.AppendInt(buffer[:0], value.Int, 10))
	case otlp.ValueFloat:
		collector.addTag(0, "float", traceql.Number{IsFloat: true, Float: value.Float}.AppendText(buffer[:0]))
	case otlp.ValueBool:
		collector.addTag(0, "bool", strconv.AppendBool(buffer[:0], value.Int != 0))
	case otlp.ValueArray:
		for element := range otlp.IterateField(value.Bytes, 1) {
			collector.addValue(element)
		}
	default:
	}
}

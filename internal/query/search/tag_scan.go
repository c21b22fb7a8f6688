package search

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxRedundantSpanCount is the number of consecutive matching spans without a new tag at which the scan of a block stops.
const maxRedundantSpanCount = 25_000

// tagScanner collects the distinct tags of one job.
type tagScanner struct {
	query     TagQuery
	filter    traceql.Expression
	condition traceblock.Condition
	mutex     sync.Mutex
	tags      map[Tag]bool
}

func newTagScanner(query TagQuery, _ TimeRange) (jobScanner[[]Tag], error) {
	filter, err := ParseFilter(query.Filter)
	if err != nil {
		return nil, err
	}
	return &tagScanner{query: query, filter: filter, condition: planTagCondition(query, filter), tags: map[Tag]bool{}}, nil
}

// planTagCondition takes the parsed query.Filter.
func planTagCondition(query TagQuery, filter traceql.Expression) traceblock.Condition {
	if field := query.Field; field != nil && field.Intrinsic == traceql.IntrinsicNone {
		presence := traceql.Binary{Operator: traceql.OperatorNotEqual, Left: *field, Right: traceql.Literal{Type: traceql.TypeNil}}
		return combineConditions(traceblock.OperatorAnd, planCondition(filter), planCondition(presence))
	}
	return planCondition(filter)
}

func (scanner *tagScanner) getCondition() *traceblock.Condition { return &scanner.condition }

func (*tagScanner) getMinEnd() uint64 { return 0 }

func (scanner *tagScanner) isFull() bool {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	return len(scanner.tags) > scanner.query.Limit
}

func (scanner *tagScanner) getResult() []Tag {
	return slices.SortedFunc(maps.Keys(scanner.tags), compareTags)
}

func (scanner *tagScanner) scanBlock(scan *blockScan) error {
	tags, err := scanForTags(scan, scanner.query, scanner.filter)
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	for _, tag := range tags {
		scanner.tags[tag] = true
	}
	return err
}

// tagCollector collects the distinct tags of one block.
type tagCollector struct {
	field   *traceql.Field
	tags    []Tag
	isAdded map[Tag]bool
	// redundantSpanCount counts the spans since the last new tag.
	redundantSpanCount int
	// The current trace of addSpanOfTeam has traceID, and traceSpanCount spans so far.
	traceID        otlp.TraceID
	traceSpanCount int
}

// addIndexedNames reports whether the block's list of names has the answer to query, which has no filter.
func (collector *tagCollector) addIndexedNames(scan *blockScan, query TagQuery) (isAnswered bool, err error) {
	listsKeys := query.Field == nil && scan.isWithinTimes
	listsServices := query.Field != nil && query.Field.Scope == traceql.ScopeResource && query.Field.Attribute == traceblock.KeyServiceName.Name
	if !listsKeys && !listsServices {
		return false, nil
	}
	names, err := traceblock.ReadNames(scan.table)
	if names == nil || err != nil {
		return false, err
	}
	if listsServices {
		for _, service := range names.Services {
			collector.addTag(0, "string", []byte(service))
		}
		return len(names.Services) > 0, nil
	}
	for _, scope := range query.Scopes {
		namespace := cmp.Or(namespacesByScope[scope], traceblock.NamespaceScope)
		for _, key := range names.AttributeKeys {
			if key.Namespace == namespace {
				collector.addTag(scope, "", []byte(key.Name))
			}
		}
	}
	return true, nil
}

// scanForTags takes the parsed query.Filter.
func scanForTags(scan *blockScan, query TagQuery, filter traceql.Expression) (tags []Tag, err error) {
	collector := &tagCollector{field: query.Field, isAdded: map[Tag]bool{}}
	literal, isLiteral := filter.(traceql.Literal)
	// The lists of names and the distinct values of a block are those of all teams.
	isUnfiltered := isLiteral && literal == trueLiteral && scan.reader == nil
	if isUnfiltered {
		if isAnswered, err := collector.addIndexedNames(scan, query); isAnswered || err != nil {
			return collector.tags, err
		}
	}
	sources := collector.listSources(query.Scopes)
	checkLimits := func() error {
		if len(collector.tags) > query.Limit || collector.redundantSpanCount > maxRedundantSpanCount {
			return errLimitReached
		}
		return nil
	}
	if query.Field != nil {
		stored, isSingle := findSingleField(traceql.AppendFields([]traceql.Field{*query.Field}, filter))
		if isSingle && isHeaderPart(stored.Part) && scan.reader == nil {
			err = scan.visitHeaders(stored.Part, filter, func(span *otlp.Span) error {
				sources[0].Compute(span)
				return checkLimits()
			})
			return collector.tags, scan.recordTruncation(err)
		}
	}
	if isUnfiltered && query.Field != nil && scan.isWithinTimes && scan.selection != nil {
		collector.readDistinctValues(scan, sources, checkLimits)
	}
	for _, source := range sources {
		scan.projection.AddField(source.Field)
	}
	err = scan.visitMatches(filter, func(cursor *traceblock.Cursor) error {
		if scan.reader != nil {
			return collector.addSpanOfTeam(cursor, sources, checkLimits)
		}
		for _, source := range sources {
			source.Evaluate(cursor)
		}
		collector.redundantSpanCount++
		return checkLimits()
	})
	return collector.tags, err
}

// addSpanOfTeam applies the limits only between traces, because the order of a trace's spans depends on hidden values.
func (collector *tagCollector) addSpanOfTeam(cursor *traceblock.Cursor, sources []*traceblock.Predicate, checkLimits func() error) error {
	if id, _ := cursor.GetIdentity(); id != collector.traceID {
		collector.redundantSpanCount += collector.traceSpanCount
		if err := checkLimits(); err != nil {
			return err
		}
		collector.traceID, collector.traceSpanCount = id, 0
	}
	for _, source := range sources {
		source.Evaluate(cursor)
	}
	collector.traceSpanCount++
	return nil
}

// readDistinctValues makes scan pass the distinct values of a span attribute to sources, instead of decoding the rows.
// Those values are tested by the presence condition of newTagScanner, and a row group without a match is skipped.
func (collector *tagCollector) readDistinctValues(scan *blockScan, sources []*traceblock.Predicate, checkLimits func() error) {
	const spansPerGroup = 512
	if field := collector.field; field.Scope != traceql.ScopeSpan || field.Intrinsic != traceql.IntrinsicNone {
		return
	}
	scan.testValue = func(span *otlp.Span) bool { return !sources[0].Compute(span) }
	checkDeadline := scan.checkDeadline
	scan.checkDeadline = func() error {
		collector.redundantSpanCount += spansPerGroup
		return cmp.Or(checkDeadline(), checkLimits())
	}
}

// listSources returns predicates that add the tags of a span, so that each stored value is read once.
func (collector *tagCollector) listSources(scopes []traceql.Scope) (sources []*traceblock.Predicate) {
	addSource := func(field traceblock.Field, addTags func(*otlp.Span)) {
		sources = append(sources, &traceblock.Predicate{Field: field, Compute: func(span *otlp.Span) bool {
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

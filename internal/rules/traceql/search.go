package traceql

import (
	"slices"
)

// MaxFilterCount is the most { } filters of a Search.
const MaxFilterCount = 64

// Search is a parsed, type-checked query about whole traces. It is immutable.
type Search struct {
	Pipeline Pipeline
}

// Stage is a Pipeline, SpansetFilter, SpansetOperation, Grouping, Coalescing, Selection or AggregateFilter value.
// It maps spansets, which are nonempty sets of the spans of one trace, to spansets.
type Stage interface{ isStage() }

// Pipeline applies its stages in order.
type Pipeline []Stage

// SpansetFilter keeps the spans that satisfy Condition.
type SpansetFilter struct {
	Condition Expression
	Index     int // Among the filters of the Search.
}

// Relation is what a SpansetOperation requires of a span of its right operand and one of its left.
type Relation uint8

// The relations. RelationBoth and RelationEither are && and ||, which return the spans of both operands.
const (
	RelationBoth Relation = iota
	RelationEither
	RelationDescendant
	RelationAncestor
	RelationChild
	RelationParent
	RelationSibling
)

// SpansetOperation returns the spans of Right that have Relation to a span of Left.
type SpansetOperation struct {
	Relation    Relation
	Left, Right Stage
	// IsNegated selects the other spans of Right. IsUnion adds the related spans of Left.
	IsNegated, IsUnion bool
}

// Grouping divides each spanset by the label texts of Items.
type Grouping struct{ Items []GroupItem }

// Coalescing unites all spansets.
type Coalescing struct{}

// Selection adds Fields to the spans of a result.
type Selection struct{ Fields []Field }

// AggregateFilter keeps the spansets that satisfy Condition, whose only fields are the span attributes Aggregate.Key.
type AggregateFilter struct {
	Condition  Expression
	Aggregates []Aggregate
}

// Aggregate is a function of the spans of a spanset.
type Aggregate struct {
	Function Function   // FunctionCount, FunctionSum, FunctionMin, FunctionMax or FunctionAverage.
	Argument Expression // Nil for FunctionCount.
	Key      string     // As written, such as avg(duration).
}

func (Pipeline) isStage()         {}
func (SpansetFilter) isStage()    {}
func (SpansetOperation) isStage() {}
func (Grouping) isStage()         {}
func (Coalescing) isStage()       {}
func (Selection) isStage()        {}
func (AggregateFilter) isStage()  {}

// VisitStages calls visit for each stage within stage that has no stages itself, from left to right.
func VisitStages(stage Stage, visit func(Stage)) {
	switch typed := stage.(type) {
	case Pipeline:
		for _, nested := range typed {
			VisitStages(nested, visit)
		}
	case SpansetOperation:
		VisitStages(typed.Left, visit)
		VisitStages(typed.Right, visit)
	default:
		visit(stage)
	}
}

// RootCondition is true for a span without a parent ID.
var RootCondition = Binary{
	Operator: OperatorEqual, Left: Field{Scope: ScopeSpan, Intrinsic: IntrinsicParentID}, Right: Literal{Type: TypeNil},
}

// simplifyRootTest replaces the test by which Grafana selects root spans with one that needs no other span.
func simplifyRootTest(binary Binary) Binary {
	field, _ := binary.Left.(Field)
	if literal, isLiteral := binary.Right.(Literal); isLiteral && field.Intrinsic == IntrinsicNestedSetParent &&
		slices.Contains([]string{"<0", "=-1", "<=-1"}, binary.Operator.String()+literal.String()) {
		return RootCondition
	}
	return binary
}

// FormatKey returns the key of a field in a result: an attribute's key without its scope, or an intrinsic's name.
func (f Field) FormatKey() string {
	if f.Intrinsic == IntrinsicNone {
		return f.Attribute
	}
	return f.String()
}

package promapi

import (
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// hookFunctionName is a function of the engine that runs a stepHook. The parser does not know it.
const hookFunctionName = "__spanfold_hook__"

// stepHook receives the samples of a function's first argument at each step, in time order, and may change their labels.
type stepHook func(samples promql.Vector) error

// hooksByArgument maps the last argument of a call to its stepHook. The engine passes no other state to a function.
var hooksByArgument sync.Map

//nolint:gochecknoinits // The engine reads this map without a lock.
func init() {
	promql.FunctionCalls[hookFunctionName] = func(
		vectors []promql.Vector, _ promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		hook, _ := hooksByArgument.Load(arguments[len(arguments)-1])
		helper.Out = append(helper.Out, vectors[0]...)
		if err := hook.(stepHook)(helper.Out); err != nil {
			panic(err) // The engine recovers it as the query's error.
		}
		return helper.Out, nil
	}
}

// addHook registers hook until removeHooks.
func (call *request) addHook(lastArgument parser.Expr, hook stepHook) {
	hooksByArgument.Store(lastArgument, hook)
	call.hookArguments = append(call.hookArguments, lastArgument)
}

func (call *request) removeHooks() {
	for _, argument := range call.hookArguments {
		hooksByArgument.Delete(argument)
	}
}

// wrapInHook returns an expression with the value of the instant vector operand, after hook.
func (call *request) wrapInHook(operand parser.Expr, hook stepHook) parser.Expr {
	key := &parser.StringLiteral{}
	call.addHook(key, hook)
	function := &parser.Function{Name: hookFunctionName, ReturnType: parser.ValueTypeVector}
	return &parser.Call{Func: function, Args: parser.Expressions{operand, key}, PosRange: operand.PositionRange()}
}

package promapi

import (
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// hookFunctionName is a function of the engine that runs a stepFunction. The parser does not know it.
const hookFunctionName = "__spanfold_hook__"

// stepHook receives the samples of a function's first argument at each step, in time order, and may change their labels.
type stepHook func(samples promql.Vector) error

// stepFunction appends the result of one step to output.
type stepFunction func(input, output promql.Vector) (promql.Vector, error)

// hooksByArgument maps the last argument of a call to its stepFunction. The engine passes no other state to a function.
var hooksByArgument sync.Map

//nolint:gochecknoinits // The engine reads this map without a lock.
func init() {
	promql.FunctionCalls[hookFunctionName] = func(
		vectors []promql.Vector, _ promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		hook, _ := hooksByArgument.Load(arguments[len(arguments)-1])
		output, err := hook.(stepFunction)(vectors[0], helper.Out)
		if err != nil {
			panic(err) // The engine recovers it as the query's error.
		}
		return output, nil
	}
}

// newHookCall returns a call of function, which is registered until removeHooks.
func (call *request) newHookCall(operand parser.Expr, function stepFunction) *parser.Call {
	key := &parser.StringLiteral{}
	hooksByArgument.Store(key, function)
	call.hookArguments = append(call.hookArguments, key)
	signature := &parser.Function{Name: hookFunctionName, ReturnType: parser.ValueTypeVector}
	return &parser.Call{Func: signature, Args: parser.Expressions{operand, key}, PosRange: operand.PositionRange()}
}

func (call *request) removeHooks() {
	for _, argument := range call.hookArguments {
		hooksByArgument.Delete(argument)
	}
}

// wrapInHook returns an expression with the value of the instant vector operand, after hook. The engine counts both the
// input and the output of a call towards Limits.MaxSamples, so one call only consumes the samples, and another returns them.
// The engine evaluates an expression once, so the second call releases hook and its state.
func (call *request) wrapInHook(operand parser.Expr, hook stepHook) *parser.Call {
	queue := &stepQueue{}
	consumer := call.newHookCall(operand, func(input, output promql.Vector) (promql.Vector, error) {
		err := hook(input)
		queue.pushStep(input)
		return output, err
	})
	return call.newHookCall(consumer, func(_, output promql.Vector) (promql.Vector, error) {
		hook = nil
		return queue.popStep(output), nil
	})
}

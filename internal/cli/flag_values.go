package cli

import (
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// addDocumentedVariables gives each flag the variable that has its name. kong would split a word at a digit, as in S_3.
func addDocumentedVariables(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(element kong.Visitable, next kong.Next) error {
		if flag, isFlag := element.(*kong.Flag); isFlag && len(flag.Envs) > 0 {
			name := "SPANFOLD_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			if !slices.Contains(flag.Envs, name) {
				flag.Envs = append([]string{name}, flag.Envs...)
				flag.Tag.Envs = flag.Envs
			}
		}
		return next(nil)
	})
}

var (
	leadingZeros   = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)
	defaultMappers = kong.NewRegistry().RegisterDefaults()
)

// decimalMapper decodes an integer like kong, except that a leading zero does not make it octal.
var decimalMapper = kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	if text, isText := ctx.Scan.Peek().Value.(string); isText {
		token := ctx.Scan.Pop()
		ctx.Scan.PushTyped(leadingZeros.ReplaceAllString(text, "$1$2"), token.Type)
	}
	return defaultMappers.ForType(target.Type()).Decode(ctx, target)
})

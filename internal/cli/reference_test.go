package cli

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/doctest"
)

func formatFlagType(flag *kong.Flag) string {
	switch target := flag.Target; {
	case target.Type() == reflect.TypeFor[time.Duration]():
		return "duration"
	case flag.IsSlice():
		return "list"
	case flag.IsMap():
		return "map"
	case flag.IsBool():
		return "boolean"
	case target.Type().NumMethod() == 0 && (target.CanInt() || target.CanUint() || target.CanFloat()):
		return "number"
	default:
		return "string"
	}
}

func TestGeneratedConfigurationReference(t *testing.T) {
	command, err := kong.Trace(newParser(t.Context(), &rootCommand{}), []string{"node", "run"})
	if err != nil {
		t.Fatal(err)
	}
	const header = "\n\n| Flag | Type | Default | Meaning |\n|---|---|---|---|\n"
	clusterTable, nodeTable := "\n## Cluster-wide settings"+header, "\n## Node settings"+header
	for _, flag := range command.Selected().Flags {
		if flag.Hidden {
			continue
		}
		defaultValue := doctest.FormatCode(flag.Default)
		if flag.Required {
			defaultValue = "Required"
		}
		row := doctest.FormatRow(doctest.FormatCode("--"+flag.Name), formatFlagType(flag), defaultValue, flag.Help)
		if strings.Contains(state.Settings{}.FormatFlags(), "--"+flag.Name+"=") {
			clusterTable += row
		} else {
			nodeTable += row
		}
	}
	doctest.CheckGeneratedText(t, "../../docs/reference/settings.md", clusterTable+nodeTable)
}

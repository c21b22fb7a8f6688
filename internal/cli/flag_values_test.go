package cli

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestVariablesWithDigitsSetTheirFlags(t *testing.T) {
	t.Setenv("SPANFOLD_S3_URL", "https://storage.example/bucket")
	t.Setenv("SPANFOLD_S3_UPLOAD_AGE", "1h")
	command, err := parseNodeCommand(t, "--config", writeConfigFile(t, "s3_upload_age: 2h"))
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := fmt.Sprint(command.Config.S3.URL, " ", command.Config.S3.UploadAge), "https://storage.example/bucket 1h0m0s"; actual != expected {
		t.Errorf("the settings are %q, expected %q", actual, expected)
	}
}

func TestIntegersWithLeadingZerosAreDecimal(t *testing.T) {
	command, err := parseNodeCommand(t, "--config", writeConfigFile(t, "partitions: 012\nteam_raw_budget: {a: 0090, b: 0}"), "--max-backlog-bytes=01_000")
	if err != nil {
		t.Fatal(err)
	}
	config := command.Config
	actual := fmt.Sprint(config.Settings.PartitionCount, config.Limits.MaxBacklogBytes, config.Limits.RawBudget.TeamRawBudget)
	if expected := "12 1000 map[a:90 b:0]"; actual != expected {
		t.Errorf("the settings are %q, expected %q", actual, expected)
	}
}

func TestEveryIntegerFlagHasTheDecimalMapper(t *testing.T) {
	err := kong.Visit(newParser(t.Context(), &rootCommand{}).Model, func(element kong.Visitable, next kong.Next) error {
		if flag, isFlag := element.(*kong.Flag); isFlag {
			kind := flag.Target.Kind()
			isMapped := slices.Contains([]reflect.Kind{reflect.Int, reflect.Int64, reflect.Uint16, reflect.Uint64}, kind)
			if strings.Contains(kind.String(), "int") && kind != reflect.Interface && !isMapped {
				t.Errorf("--%s has the kind %v, expected one that newParser gives decimalMapper", flag.Name, kind)
			}
		}
		return next(nil)
	})
	if err != nil {
		t.Fatal(err)
	}
}

package cli

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func writeConfigFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "spanfold.yaml")
	if err := os.WriteFile(path, []byte("data_dir: data\n"+content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func parseNodeCommand(t *testing.T, arguments ...string) (*NodeRunCommand, error) {
	var root rootCommand
	_, err := newParser(t.Context(), &root).Parse(addConfigFlag(append([]string{"node"}, arguments...)))
	return &root.Node.Start, err
}

func TestConfigFilePrecedence(t *testing.T) {
	t.Setenv("SPANFOLD_CONFIG", writeConfigFile(t, "id: file\nzone: file\nroles: [worker, query]\nlog-level: warn\nteam_raw_budget: {a: 1, b_c: 2000000}\nwindow: &w 5s\nlateness: *w\n"))
	t.Setenv("SPANFOLD_ID", "variable")
	t.Setenv("SPANFOLD_ZONE", "variable")
	command, err := parseNodeCommand(t, "--id=replaced", "--id=flag")
	if err != nil {
		t.Fatal(err)
	}
	config := command.Config
	actual := fmt.Sprintln(config.ID, config.Zone, config.Roles, command.Log.Level, config.Limits.RawBudget.TeamRawBudget, config.Settings.Lateness)
	if expected := fmt.Sprintln("flag variable [worker query]", slog.LevelWarn, "map[a:1 b_c:2000000] 5s"); actual != expected {
		t.Errorf("settings are %q, expected %q", actual, expected)
	}
}

func TestConfigFileWithNullsAndQuotedNumbers(t *testing.T) {
	for budgets, expected := range map[string]string{`{a: "10"}`: "map[a:10]", "{}": "map[]", "": "map[]"} {
		command, err := parseNodeCommand(t, "--config", writeConfigFile(t, "zone: null\nwindow:\nteam_raw_budget: "+budgets))
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(command.Config.Limits.RawBudget.TeamRawBudget); actual != expected || command.Config.Zone != "" {
			t.Errorf("budgets are %s and zone is %q, expected %s and no zone", actual, command.Config.Zone, expected)
		}
	}
}

func TestInvalidConfigFiles(t *testing.T) {
	for expected, path := range map[string]string{
		`line 2: unknown key "windw"`:       writeConfigFile(t, "windw: 5s"),
		`unknown key "log"`:                 writeConfigFile(t, "log: {level: warn}"),
		`lines 1 and 2 both set "data-dir"`: writeConfigFile(t, "data-dir: other"),
		"several YAML documents":            writeConfigFile(t, "---\nwindow: 5s"),
		`"soon"`:                            writeConfigFile(t, "window: soon"),
		`"xml"`:                             writeConfigFile(t, "log_format: xml"),
		"read --config: yaml":               writeConfigFile(t, "roles: ["),
		"no such file":                      filepath.Join(t.TempDir(), "missing.yaml"),
	} {
		t.Setenv("SPANFOLD_CONFIG", "")
		_, flagErr := parseNodeCommand(t, "--config", path)
		t.Setenv("SPANFOLD_CONFIG", path)
		_, variableErr := parseNodeCommand(t)
		if !strings.Contains(fmt.Sprint(flagErr), expected) || !strings.Contains(fmt.Sprint(variableErr), expected) {
			t.Errorf("errors are %q with the flag and %q with the variable, expected %q", flagErr, variableErr, expected)
		}
	}
}

func TestConfigFileListWithoutSeparator(t *testing.T) {
	var root rootCommand
	path := writeConfigFile(t, "node_flag: [--zone=east, '--allowed-hosts=a,b']")
	if _, err := newParser(t.Context(), &root).Parse([]string{"cluster", "--config", path}); err != nil {
		t.Fatal(err)
	}
	const expected = `["--zone=east" "--allowed-hosts=a,b"]`
	if actual := fmt.Sprintf("%q", root.Cluster.NodeFlag); actual != expected {
		t.Errorf("the node flags are %s, expected %s", actual, expected)
	}
}

func TestNullTeamDoesNotSelectAllTeams(t *testing.T) {
	var root rootCommand
	arguments := []string{"--config", writeConfigFile(t, "team:\n"), "rules", "apply", "rules.yaml", "--prune"}
	if _, err := newParser(t.Context(), &root).Parse(arguments); err != nil {
		t.Fatal(err)
	}
	if _, err := root.Rules.Apply.RuleScopeFlags.buildRequest(); !strings.Contains(fmt.Sprint(err), "--team is empty") {
		t.Errorf("the error is %v, expected a refusal of the empty team", err)
	}
}

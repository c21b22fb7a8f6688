package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	prometheusapi "github.com/prometheus/client_golang/api"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const alertsPath = deployDirectory + "/alerts.yaml"

func TestAlertRules(t *testing.T) {
	promtool := clustertest.FindProgram(t, "promtool")
	expectOutput(t, 0, "SUCCESS", promtool, "check", "rules", "--lint-fatal", alertsPath)
	expectOutput(t, 0, "SUCCESS", promtool, "test", "rules", deployDirectory+"/alerts.test.yaml")
}

func TestEachAlertIsDocumentedAndTested(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr string
				Annotations map[string]string
			}
		}
	}
	otlptest.CheckNoError(t, yaml.Unmarshal(readFile(t, alertsPath), &file))
	checkContains := func(path, expected string) {
		if !bytes.Contains(readFile(t, path), []byte(expected)) {
			t.Errorf("%s lacks %q", path, expected)
		}
	}
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			checkContains("../../../docs/runbook.md", "\n## "+rule.Alert+"\n")
			checkContains(deployDirectory+"/alerts.test.yaml", "alertname: "+rule.Alert+"\n")
			for _, name := range regexp.MustCompile(`spanfold_\w+`).FindAllString(rule.Expr, -1) {
				checkContains("../../../docs/reference/metrics.md", "\n| `"+name+"` |") // The table is generated from the metrics' definitions.
			}
			if actual, expected := rule.Annotations["runbook_url"], "/docs/runbook.md#"+strings.ToLower(rule.Alert); !strings.HasSuffix(actual, expected) {
				t.Errorf("runbook_url is %q, expected the suffix %q", actual, expected)
			}
		}
	}
}

// lintMetrics checks the metrics that Spanfold defines, and not those of its libraries.
func lintMetrics(t *testing.T, exposition []byte) {
	command := exec.CommandContext(t.Context(), clustertest.FindProgram(t, "promtool"), "check", "metrics")
	command.Stdin = bytes.NewReader(bytes.Join(regexp.MustCompile(`(?m)^(# \w+ )?spanfold_.*\n`).FindAll(exposition, -1), nil))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", command, err, output)
	}
}

func (test *environment) startPrometheus(t *testing.T, program string) {
	rulesPath, err := filepath.Abs(alertsPath)
	otlptest.CheckNoError(t, err)
	configuration := fmt.Sprintf(`global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: [%q]
scrape_configs: [{job_name: spanfold, static_configs: [{targets: ["%s"]}]}]
`, rulesPath, strings.Join(slices.Collect(maps.Values(test.monitorAddresses)), `", "`))
	startProgram(t, program, "--config.file="+writeFile(t, configuration), "--storage.tsdb.path="+t.TempDir(),
		"--web.listen-address="+test.prometheusAddress, "--web.enable-remote-write-receiver")
}

// queryVector returns the labels and the value of each sample, sorted.
func (test *environment) queryVector(t *testing.T, query string) (samples []string, err error) {
	client, err := prometheusapi.NewClient(prometheusapi.Config{Address: "http://" + test.prometheusAddress})
	otlptest.CheckNoError(t, err)
	result, _, _, err := prometheusv1.NewAPI(client).Query(t.Context(), query, time.Time{})
	vector, _ := result.(model.Vector)
	for _, sample := range vector {
		samples = append(samples, sample.Metric.String()+" "+sample.Value.String())
	}
	slices.Sort(samples)
	return samples, err
}

func (test *environment) waitForVector(t *testing.T, query string, expected ...string) {
	t.Helper()
	waitUntil(t, func() error {
		actual, err := test.queryVector(t, query)
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("%s is %q, expected %q", query, actual, expected)
		}
		return err
	})
}

// checkDashboard requires each query to have had a value, other than NaN, during the test.
func (test *environment) checkDashboard(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	otlptest.CheckNoError(t, json.Unmarshal(readFile(t, deployDirectory+"/dashboard.json"), &dashboard))
	variables, queryCount := strings.NewReplacer("$job", "spanfold", "$__rate_interval", "1m"), 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			test.waitForVector(t, fmt.Sprintf("group(count_over_time(((%s) >= 0)[10m:2s]))", variables.Replace(target.Expr)), "{} 1")
			queryCount++
		}
	}
	if queryCount == 0 {
		t.Error("the dashboard has no query")
	}
}

// checkAlerts expects only the alerts that the test has caused to be pending or firing. Other tests
// fill the same disk, and a busy machine can make a collector refuse a request.
func (test *environment) checkAlerts(t *testing.T) {
	test.waitForVector(t, `group by (alertname) (ALERTS{alertname!~"SpanfoldDiskFilling|SpanfoldRequestsRefused"})`,
		`{alertname="SpanfoldCardinalityOverflow"} 1`, `{alertname="SpanfoldRuleSuspended"} 1`, `{alertname="SpanfoldSpansRejected"} 1`)
	test.waitForVector(t, `count(etcd_server_quota_backend_bytes > 0)`, `{} 2`)
}

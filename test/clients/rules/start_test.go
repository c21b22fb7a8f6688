package rules

import (
	"os"
	"regexp"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// checkStartupWarnings permits the warning only if the start was slow.
func checkStartupWarnings(test environment, startTime time.Time) {
	warningPattern := regexp.MustCompile(`time=(\S+) level=WARN msg="waiting for the metadata store"`)
	for _, node := range test.cluster.Description.Nodes {
		log, err := os.ReadFile(node.LogPath)
		test.requireNoError(err)
		if match := warningPattern.FindSubmatch(log); match != nil {
			warningTime, err := time.Parse(time.RFC3339, string(match[1]))
			test.requireNoError(err)
			if delay := warningTime.Sub(startTime); delay < 10*time.Second {
				test.Errorf("%s warned about the metadata store after %s, expected at least 10s", node.ID, delay)
			}
		}
	}
}

// checkRestartWithRules stops the shared cluster.
func checkRestartWithRules(test environment, options localcluster.Options) {
	for _, path := range []string{test.writeGroup("local", "original", 1, "local_a", "local_b"), test.writeGroup("local", "renamed", 1, "local_a")} {
		test.requireNoError(test.cluster.Stop())
		options.RulesPath = path
		test.cluster = clustertest.StartCluster(test, options)
	}
	test.expectRuleNames("local", "local_a")
	test.expectRuleNames("pricing", "quotes")
}

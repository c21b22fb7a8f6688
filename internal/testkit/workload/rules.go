package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// Names of the rules that do not depend on the seed.
const (
	// SpanCountRuleName is the first rule of every rule set. It counts all spans by kind.
	SpanCountRuleName = "fleet:spans"
	// LatencyRuleName is the second rule. It has the latency quantiles of server spans by region.
	LatencyRuleName = "fleet:server_latency"
	// HighCardinalityRuleName is the rule that Config.HighCardinalityRule adds.
	HighCardinalityRuleName = "fleet:spans_by_customer"
)

// longIntervalTeamStride is the number of teams per team whose rules have the long interval.
const longIntervalTeamStride = 20

// Rule is one generated rule.
type Rule struct {
	Name       string
	Expression string
	Keep       bool
	TeamIndex  int
}

// GenerateRules returns the rule set of a Config that passes CheckRanges.
func GenerateRules(config Config) []Rule {
	generator := ruleGenerator{config: &config, source: deriveRandom(config.Seed), serviceShares: computeServiceShares(&config)}
	generator.vocabulary = &modelVocabulary
	if config.Capture != "" {
		generator.vocabulary = &demoVocabulary
	}
	generator.addRule(SpanCountRuleName, "{ } | count_over_time() by (kind)", 1)
	if config.RuleCount > 1 {
		generator.addRule(LatencyRuleName, "{ kind = server } | quantile_over_time(duration, 0.5, 0.99) by (resource.cloud.region)", serverShare)
	}
	fixedCount, keepFilters := len(generator.rules), generator.vocabulary.keepFilters
	for index, filter := range keepFilters[:min(len(keepFilters), config.RuleCount/10)] {
		generator.addRule(fmt.Sprintf("keep_%d", index), filter, 0)
		generator.rules[len(generator.rules)-1].Keep = true
	}

	remainingCount := config.RuleCount - len(generator.rules)
	countRules := func(share float64) int { return int(math.Round(share * float64(config.RuleCount))) }
	globalCount := min(remainingCount, max(0, countRules(config.GlobalRuleShare)-fixedCount))
	multiServiceCount := min(remainingCount-globalCount, countRules(config.MultiServiceShare))
	generator.addRules(remainingCount-globalCount-multiServiceCount, 0.55*config.MatchesPerSpan,
		generator.vocabulary.drawSingleService)
	generator.addRules(multiServiceCount, 0.8*config.MatchesPerSpan, generator.vocabulary.drawMultipleServices)
	generator.addRules(globalCount, config.MatchesPerSpan, (*ruleGenerator).selectAllServices)
	if globalCount > 0 {
		last := &generator.rules[len(generator.rules)-1]
		last.Name, last.Expression = "fleet:retry_latency", retryExpression
	}

	if config.HighCardinalityRule {
		generator.addRule(HighCardinalityRuleName, "{ } | count_over_time() by (span.customer.id, resource.service.name, name)", 1)
	}
	return generator.rules
}

// FormatRuleFiles returns one rule file for each team that owns any of ruleList, which is all or part of
// GenerateRules(config). window is the cluster's window.
func FormatRuleFiles(config Config, ruleList []Rule, window time.Duration) []api.RuleFile {
	teamRules := make([]strings.Builder, config.Teams)
	for _, rule := range ruleList {
		key := "record"
		if rule.Keep {
			key = "keep"
		}
		fmt.Fprintf(&teamRules[rule.TeamIndex], "      - %s: %s\n        expr: '%s'\n", key, rule.Name, rule.Expression)
	}
	var files []api.RuleFile
	for teamIndex := range teamRules {
		if teamRules[teamIndex].Len() == 0 {
			continue
		}
		team := fmt.Sprintf("team_%03d", teamIndex)
		header := fmt.Sprintf("groups:\n  - name: %s\n", team)
		if (teamIndex+1)%longIntervalTeamStride == 0 {
			header += fmt.Sprintf("    interval: %ds\n", config.ComputeLongInterval(window)/time.Second)
		}
		files = append(files, api.RuleFile{Name: team + ".yaml", Content: header + "    rules:\n" + teamRules[teamIndex].String()})
	}
	return files
}

// ComputeLongInterval returns the longest interval of a generated rule. Every other interval divides it.
func (config *Config) ComputeLongInterval(window time.Duration) time.Duration {
	return time.Duration(config.LongIntervalWindows) * window
}

// WriteRuleFiles writes the whole rule set of config to outputDirectory, which it creates if needed.
func WriteRuleFiles(config Config, window time.Duration, outputDirectory string) error {
	if window < time.Second || window%time.Second != 0 {
		return fmt.Errorf("--window is %v, expected a positive whole number of seconds", window)
	}
	if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
		return fmt.Errorf("create rule directory: %w", err)
	}
	files := FormatRuleFiles(config, GenerateRules(config), window)
	for _, file := range files {
		if err := checkReplaceable(filepath.Join(outputDirectory, file.Name)); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := os.WriteFile(filepath.Join(outputDirectory, file.Name), []byte(file.Content), 0o600); err != nil {
			return fmt.Errorf("write rule file: %w", err)
		}
	}
	return nil
}

// generatedRuleFile matches the contents of each file of FormatRuleFiles.
var generatedRuleFile = regexp.MustCompile(
	`^groups:\n +- name: team_\d+\n( +interval: \d+s\n)? +rules:\n( +- (record|keep): \S+\n +expr: '.*'\n)+$`)

// checkReplaceable fails unless path is absent, empty or a generated rule file.
func checkReplaceable(path string) error {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if len(contents) > 0 && !generatedRuleFile.Match(contents) {
		return fmt.Errorf("%s is not a generated rule file, and would be replaced: use another directory", path)
	}
	return err
}

package simulation_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	longPayloadBytes = 4000
	longLabelRules   = `groups:
- name: labels
  interval: 2m
  rules:
  - {record: total, expr: '{} | sum_over_time(duration) by (span.payload)'}
  - {record: median, expr: '{} | quantile_over_time(duration, 0.5) by (span.payload)'}
  - {record: distinct, expr: '{} | count_distinct_over_time(span.payload)'}
  - {record: grouped, expr: '{} | count_distinct_over_time(span.payload) by (span.payload)'}`
)

// publishWholeLabels commits the output that release 0.3.0 wrote for spans under longLabelRules.
func (cluster *cluster) publishWholeLabels(environment *state.Environment, spans []testSpan) error {
	snapshot := cluster.readSnapshot()
	environment.View.Update(snapshot.BuildView())
	ruleList, err := ruleset.ReadSet(cluster.meta, snapshot.Schedule.FindNewestNumber())
	if err != nil {
		return err
	}
	program, table := match.Compile(ruleList), aggregate.NewTable()
	for _, span := range spans {
		label := base64.StdEncoding.AppendEncode(nil, span.payload)
		for index, rule := range ruleList {
			input := match.Match{RuleIndex: index, Number: traceql.Number{Int: int64(span.duration)}, Text: label}
			if len(rule.Query.GroupBy) > 0 {
				input.GroupKey = codec.AppendBytes(nil, label)
			}
			table.Fold(program, span.endTime.Unix(), []match.Match{input}, aggregate.FoldOptions{})
		}
	}
	output := task.NewOutputBuilder(cluster.settings.PartitionCount)
	for _, run := range table.Flush(cluster.settings.PartitionCount) {
		output.MergeItems[run.Partition] = []task.Item{{Time: run.WindowEnd, Data: run.Data}}
	}
	name := state.KindDrain.FormatName("absent") // Any record can be the guard.
	revision, err := cluster.meta.Commit(nil, []meta.Write{{Key: name.Key(), Value: state.Encode(struct{}{})}})
	if err != nil {
		return err
	}
	attempt := task.Begin(environment, object.NewClient(environment, nil), name, revision)
	if err = attempt.AddOutput(output); err == nil {
		_, err = attempt.Commit(nil)
	}
	return err
}

// restartBeforeLabelMigration restarts all nodes with the merge cursors of release 0.3.0.
func (cluster *cluster) restartBeforeLabelMigration() error {
	for _, target := range cluster.machines {
		target.killNode()
	}
	cluster.sleep(time.Second)
	var writes []meta.Write
	for index, cursor := range cluster.readSnapshot().Cursors.Merge {
		cursor.ShortenedAfter = 0
		writes = append(writes, meta.Write{Key: state.KindMerge.FormatName(index).Key(), Value: state.Encode(cursor)})
	}
	_, err := cluster.meta.Commit(nil, writes)
	for _, target := range cluster.machines {
		cluster.startNode(target)
	}
	return err
}

// runUpgradeWithLongLabels gives each of three groups the durations 0 to 6, of which only the last follows the upgrade.
func runUpgradeWithLongLabels(cluster *cluster) {
	cluster.startWithRuleFile(longLabelRules)
	cluster.sleep(cluster.Now().Truncate(2 * time.Minute).Add(2 * time.Minute).Sub(cluster.Now()))
	environment := &state.Environment{
		Settings: cluster.settings, Scheduler: cluster.driver, Meta: cluster.meta, Logger: cluster.newLogger("0.3.0"),
		Network: cluster.network.Attach(cluster.driver, "0.3.0"),
	}
	buildSpans := func(duration time.Duration) (spans []testSpan) {
		for index := range 3 {
			spans = append(spans, cluster.buildPayloadSpan(index, longPayloadBytes))
			spans[index].duration = duration
		}
		return spans
	}
	var err error
	for duration := range time.Duration(6) { // The last output is still unconsumed at the restart.
		cluster.sleep(cluster.settings.FlushInterval)
		err = errors.Join(err, cluster.publishWholeLabels(environment, buildSpans(duration)))
	}
	cluster.failures = append(cluster.failures, err, cluster.restartBeforeLabelMigration())
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.sleep(10 * time.Second)
	spans := buildSpans(6)
	cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
	expected := map[string]string{"distinct ": "21 3;"}
	for _, span := range spans {
		label := string(match.ShortenLabel(base64.StdEncoding.AppendEncode(nil, span.payload)))
		expected["total "+label], expected["median "+label], expected["grouped "+label] = "7 21;", "7 3;", "7 1;"
	}
	checkRows := func() error {
		actual := map[string]string{}
		err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(row api.Result) error {
			actual[row.Rule+" "+row.Group["span.payload"]] += fmt.Sprintf("%d %s;", row.Count, row.Value+row.Quantiles["0.5"])
			return nil
		})
		if err == nil && !maps.Equal(actual, expected) {
			return fmt.Errorf("the counts and values are %.20q, expected %.20q", actual, expected)
		}
		return err
	}
	cluster.waitUntil(30*time.Second, checkRows)
	cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
	cluster.waitUntilNoGarbage()
	cluster.failures = append(cluster.failures, checkRows())
}

func TestLongLabelsOfEarlierReleaseJoinTheirGroups(t *testing.T) {
	t.Parallel()
	t.Run("runs", func(t *testing.T) { runSeedRange(t, 3, runUpgradeWithLongLabels) })
	t.Run("shards", func(t *testing.T) { runSeedRange(t, 4, withLargeRules(runUpgradeWithLongLabels)) })
}

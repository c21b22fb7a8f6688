//go:build longtests

package faults

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// maxLossDuration exceeds the time from a removal or a recovery until a later window has sealed.
const maxLossDuration = 15 * time.Minute

// lossRun sends spans to every collector, removed or not, while an operator accepts a loss.
type lossRun struct {
	*cluster
	countsMutex        sync.Mutex
	acknowledgedCounts map[int64]uint64 // By window.
}

// runLossScenario runs the calling test again in its own network namespace, and there runs scenario.
func runLossScenario(t *testing.T, layout []string, scenario func(*lossRun)) {
	t.Parallel()
	if !*isChild {
		probe := append(slices.Clip(namespaceCommand), "ip", "netns", "add", "probe")
		if err := runCommand(t.Context(), probe...); err != nil {
			t.Skipf("this test needs root, unshare and iproute2: %v", err)
		}
		executable := *executablePath
		if executable == "" {
			executable = clustertest.BuildBinary(t)
		}
		command := newChildCommand(t.Context(), append(slices.Clip(namespaceCommand), os.Args[0], "-test.v", "-child",
			"-test.run=^"+t.Name()+"$", "-in-namespace", "-executable="+executable,
			"-output-directory="+t.TempDir()), os.Stdout)
		command.Env = append(os.Environ(), "NO_PROXY=*") // The nodes' addresses are local.
		requireNoError(t, command.Run())
		return
	}
	run := &lossRun{acknowledgedCounts: map[int64]uint64{}}
	run.cluster = startCluster(t, 0, layout, []string{"--max-clock-skew=5s", "--partitions=2"}, nil)
	run.waitUntilRedundant()
	rules := api.RuleFile{Name: "rules.yaml", Content: `groups: [{name: a, rules: [{record: b, expr: '{} | rate()'}]}]`}
	_, err := run.listNodes(roleQuery)[0].client.ApplyRules(run.ctx, api.ApplyRequest{Files: []api.RuleFile{rules}})
	run.requireNoError(err)
	for _, collector := range run.listNodes(roleCollector) {
		defer run.startLoop(time.Second, func(*node) { _ = run.sendSpan(collector) })() // Only successes count.
	}
	run.sleepFor(45 * time.Second) // Every step of the pipeline then has unfinished work.
	scenario(run)
	scenarioEnd := time.Now().Unix()
	run.logEvent("waiting for a later window to seal")
	run.requireNoError(run.waitUntil(maxLossDuration, func() error {
		run.sleepFor(window)
		return run.checkSealedWindows(scenarioEnd)
	}))
}

func (run *lossRun) sendSpan(collector *node) error {
	traces, now := ptrace.NewTraces(), time.Now()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID([]byte(rand.Text())))
	span.SetSpanID(pcommon.SpanID{1})
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(now))
	span.SetEndTimestamp(span.StartTimestamp())
	client, err := exporter.Dial("http://" + collector.formatAddress(httpPortOffset))
	run.requireNoError(err)
	defer func() { run.requireNoError(client.Close()) }()
	if _, err := client.Export(run.ctx, otlptest.EncodeTraces(run.t, traces), exporter.Options{}); err != nil {
		return err
	}
	run.countsMutex.Lock()
	defer run.countsMutex.Unlock()
	run.acknowledgedCounts[now.Truncate(window).Unix()]++
	return nil
}

// checkSealedWindows ends the run if a sealed window lacks a span, and fails until one after minWindow is sealed.
func (run *lossRun) checkSealedWindows(minWindow int64) error {
	windows, err := run.listNodes(roleQuery)[0].client.ListWindows(run.ctx, nil, nil)
	if err != nil {
		return err
	}
	run.countsMutex.Lock()
	defer run.countsMutex.Unlock()
	for _, actual := range windows {
		switch expected := run.acknowledgedCounts[actual.WindowStart]; {
		case actual.State != api.StateSealed:
		case actual.Audit.Unique < expected:
			run.requireNoError(fmt.Errorf("the sealed window is %+v, expected %d spans", actual, expected))
		case actual.WindowStart > minWindow && expected > 0:
			run.logEvent("the window %d s later has sealed with %d spans", actual.WindowStart-minWindow, expected)
			return nil
		}
	}
	return fmt.Errorf("no window with spans after %d is sealed", minWindow)
}

func TestLongRemovedCollectorsAcknowledgeOnlyPartialWindows(t *testing.T) {
	runLossScenario(t, layouts[1], func(run *lossRun) {
		pair := run.listNodes(roleCollector)[:2]
		others := excludeNodes(run.listNodes(anyRole), pair...)
		run.dropPackets(append(selectPackets(pair, others, ""), selectPackets(others, pair, "")...), func() {
			for _, target := range pair {
				run.runNodeCommand("remove", target, "--disk-lost", "--accept-data-loss")
			}
			run.sleepFor(45 * time.Second)
			run.requireNoError(run.sendSpan(pair[0])) // It cannot know of its removal.
		})
		run.logEvent("the partition has ended")
		run.requireNoError(run.waitUntil(operationTimeout, func() error {
			for _, target := range pair {
				if run.sendSpan(target) == nil {
					return fmt.Errorf("%s acknowledges spans after the partition, expected it to notice its removal", target.id)
				}
			}
			return nil
		}))
	})
}

// recoverFromStaleLog follows remedy 3 of docs/operations.md.
func recoverFromStaleLog(run *lossRun) {
	members := run.listNodes(roleMeta)
	run.stopNodes(syscall.SIGKILL, members[0])
	run.sleepFor(2 * time.Minute)
	run.stopNodes(syscall.SIGKILL, excludeNodes(run.listNodes(anyRole), members[0])...)
	for _, target := range members[1:] {
		run.requireNoError(os.RemoveAll(filepath.Join(target.dataDirectory, "meta")))
	}
	run.startNodes(members...)
	run.requireNoError(run.waitUntil(operationTimeout, func() error {
		return runCommand(run.ctx,
			run.executable, "node", "recover", members[0].id, "--accept-data-loss", run.formatJoinFlag())
	}))
	run.sleepFor(30 * time.Second) // The first ticks have only half of the nodes' clocks.
	run.startNodes(excludeNodes(run.listNodes(anyRole), members...)...)
	run.waitUntilRedundant()
}

// Package discard runs before the collectors start, and must not finish before their streams are found to be lost.
func TestLongRecoveryFromStaleLogResumesSealing(t *testing.T) {
	runLossScenario(t, layouts[1], recoverFromStaleLog)
}

func TestLongRecoveryFromStaleLogWithFourthWorkerSealsOnlyExactWindows(t *testing.T) {
	layout := append(slices.Repeat([]string{"worker,query,meta"}, 3), roleWorker, roleCollector, roleCollector)
	runLossScenario(t, layout, recoverFromStaleLog)
}

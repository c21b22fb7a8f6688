package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// profileSeconds is the length of each of a node's consecutive profiles. A kill loses at most one.
	profileSeconds = 15
)

// profileStep is a step, and the substrings of function names that identify it.
type profileStep struct {
	name     string
	patterns []string
}

// profileSteps is in order of precedence: a stack belongs to the first step that matches any of its frames.
var profileSteps = []profileStep{
	{"garbage collector", []string{"runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.gcStart", "runtime.bgsweep", "runtime.bgscavenge", "runtime._GC"}},
	{"etcd", []string{"go.etcd.io/etcd/server/", "go.etcd.io/etcd/api/", "go.etcd.io/raft/", "go.etcd.io/bbolt", "/internal/meta/"}},
	{"query", []string{"/internal/query.", "/internal/server/httpapi"}},
	{"merge", []string{"/pipeline/merge."}},
	{"store", []string{"/pipeline/store.", "/internal/traceblock."}},
	{"decide", []string{"/pipeline/decide."}},
	{"rules", []string{"/internal/rules"}},
	{"residuals", []string{"/pipeline/fold.", "/internal/aggregate"}},
	{"scan", []string{"/pipeline/reduce."}},
	{"validate", []string{"otlp.(*Scanner).Validate"}},
	{"log", []string{"/pipeline/ingest."}},
	{"decide", []string{"/pipeline/digest."}},
	{"log", []string{"/internal/storage/stream."}},
	{"objects", []string{"/internal/storage/object."}},
	{"coordination", []string{
		"/internal/roles", "/internal/query/", "/internal/export.", "/internal/backup.",
		"/internal/ruleset.", "/internal/compact.",
	}},
	{"transport", []string{"spanfold/internal/transport."}},
	{"receive", []string{"/server/receiver.", "/node/batchpoll.", "google.golang.org/grpc", "net/http."}},
	{"scheduler", []string{"runtime.schedule", "runtime.mcall", "runtime.mstart", "runtime.morestack"}},
	{"other", []string{""}},
}

// addStepTimes adds the CPU time of each sample of cpuProfile to its step in stepTimes.
func addStepTimes(stepTimes map[string]time.Duration, cpuProfile *profile.Profile) {
	stepIndexes := map[*profile.Function]int{}
	for _, function := range cpuProfile.Function {
		stepIndexes[function] = slices.IndexFunc(profileSteps, func(step profileStep) bool {
			return slices.ContainsFunc(step.patterns, func(pattern string) bool { return strings.Contains(function.Name, pattern) })
		})
	}
	for _, sample := range cpuProfile.Sample {
		stepIndex := len(profileSteps) - 1
		for _, location := range sample.Location {
			for _, line := range location.Line {
				stepIndex = min(stepIndex, stepIndexes[line.Function])
			}
		}
		stepTimes[profileSteps[stepIndex].name] += time.Duration(sample.Value[len(sample.Value)-1])
	}
}

// profileNodes profiles every node until stop is closed, and writes one merged profile per role.
func (current *measurement) profileNodes(ctx context.Context, stop <-chan struct{}) error {
	var mutex sync.Mutex
	var group errgroup.Group
	profilesByRole := map[string][]*profile.Profile{}
	for _, node := range current.nodes {
		group.Go(func() error {
			profiles, err := current.profileNode(ctx, stop, &node)
			mutex.Lock()
			defer mutex.Unlock()
			profilesByRole[formatRoles(&node)] = append(profilesByRole[formatRoles(&node)], profiles...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	current.report.StepTimes = map[string]map[string]time.Duration{}
	for roles, profiles := range profilesByRole {
		if len(profiles) == 0 {
			continue
		}
		merged, err := profile.Merge(profiles)
		if err != nil {
			return fmt.Errorf("merge profiles of roles %s: %w", roles, err)
		}
		current.report.StepTimes[roles] = map[string]time.Duration{}
		addStepTimes(current.report.StepTimes[roles], merged)
		file, err := os.Create(filepath.Join(current.options.ProfileDirectory, strings.ReplaceAll(roles, ",", "-")+".pprof"))
		if err == nil {
			err = errors.Join(merged.Write(file), file.Close())
		}
		if err != nil {
			return fmt.Errorf("save profile: %w", err)
		}
		current.progress.Printf("Wrote %s", file.Name())
	}
	return nil
}

// profileNode returns the merge of a node's consecutive profiles, or no element if all of them failed.
func (current *measurement) profileNode(ctx context.Context, stop <-chan struct{}, node *localcluster.Node) ([]*profile.Profile, error) {
	path := fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds)
	var profiles []*profile.Profile
	for {
		select {
		case <-stop:
			return profiles, nil
		default:
		}
		var next *profile.Profile
		parseProfile := func(body io.Reader) (err error) {
			next, err = profile.Parse(body)
			return err
		}
		err := current.readMonitorPath(ctx, node, path, profileSeconds*time.Second+requestTimeout, parseProfile)
		if err != nil { // A fault is in effect. The report shows the CPU time that no profile has.
			if err := load.SleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
				return nil, err
			}
			continue
		}
		if next, err = profile.Merge(append(profiles, next)); err != nil {
			return nil, fmt.Errorf("merge profiles of %s: %w", node.ID, err)
		}
		profiles = []*profile.Profile{next}
	}
}

// writeStepTable writes CPU µs per span, with a row per step in descending order and a column per role.
func (report *Report) writeStepTable(output io.Writer) {
	roleList := slices.Sorted(maps.Keys(report.AtSeal.UsageByRole))
	totals := map[string]time.Duration{}
	fmt.Fprintf(output, "\n%-20s", "CPU µs/span by step")
	for _, roles := range roleList {
		fmt.Fprintf(output, " %18s", roles)
		for step, cpuTime := range report.StepTimes[roles] {
			totals[step] += cpuTime
		}
	}
	fmt.Fprintf(output, " %8s\n", "all")
	profiledTimes := map[string]time.Duration{}
	writeRow := func(name string, getCPUTime func(roles string) time.Duration) {
		fmt.Fprintf(output, "%-20s", name)
		var total time.Duration
		for _, roles := range roleList {
			cpuTime := getCPUTime(roles)
			total, profiledTimes[roles] = total+cpuTime, profiledTimes[roles]+cpuTime
			fmt.Fprintf(output, " %18.2f", report.computeMicrosecondsPerSpan(cpuTime))
		}
		fmt.Fprintf(output, " %8.2f\n", report.computeMicrosecondsPerSpan(total))
	}
	for _, step := range slices.SortedFunc(maps.Keys(totals), func(left, right string) int { return int(totals[right] - totals[left]) }) {
		writeRow(step, func(roles string) time.Duration { return report.StepTimes[roles][step] })
	}
	writeRow("not profiled", func(roles string) time.Duration {
		return report.AtSeal.UsageByRole[roles].CPUTime - report.AtStart.UsageByRole[roles].CPUTime - profiledTimes[roles]
	})
}

package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// faultObservationPeriod is the time after a fault in which ack latency is measured. A collector
	// counts as healthy again this long after its own fault ends.
	faultObservationPeriod = 15 * time.Second
	rolloutSeconds         = 40
	// changedRuleStride is the number of rules per rule that --rule-change changes.
	changedRuleStride = 10
)

var faultPattern = regexp.MustCompile(`^(kill|pause):((collector|worker)-(0|[1-9]\d{0,5}))@([^+]+)(?:\+(.+))?$`)

// Fault is the value of --fault.
type Fault struct {
	text, nodeID, role string
	nodeIndex          int
	isKill             bool
	offset, duration   time.Duration // With a duration of 0, the fault lasts until the run ends.
}

// UnmarshalText parses kill|pause:NODE@OFFSET[+DURATION].
func (fault *Fault) UnmarshalText(text []byte) error {
	match := faultPattern.FindStringSubmatch(string(text))
	if match == nil {
		return fmt.Errorf("fault is %q, expected kill|pause:NODE@OFFSET[+DURATION], such as kill:collector-1@30s+10s", text)
	}
	nodeIndex, indexErr := strconv.Atoi(match[4])
	offset, offsetErr := time.ParseDuration(match[5])
	duration, durationErr := time.ParseDuration(cmp.Or(match[6], "0"))
	if offset < 0 || duration < 0 || (match[6] != "" && durationErr == nil && duration == 0) {
		return fmt.Errorf("fault is %q, expected an offset of at least 0 and a positive duration", text)
	}
	*fault = Fault{text: match[0], isKill: match[1] == "kill", nodeID: match[2], role: match[3], nodeIndex: nodeIndex, offset: offset, duration: duration}
	return errors.Join(indexErr, offsetErr, durationErr)
}

// overlapsPeriod reports whether the fault is in effect on nodeID at any offset from first to last.
func (fault *Fault) overlapsPeriod(nodeID string, first, last time.Duration) bool {
	return fault.nodeID == nodeID && last >= fault.offset && (fault.duration == 0 || first <= fault.offset+fault.duration)
}

func (options *Options) checkFaults() error {
	nodeCounts := options.countNodesByRole()
	for index, fault := range options.Faults {
		if fault.nodeIndex >= nodeCounts[fault.role] {
			return fmt.Errorf("--fault=%s: the cluster has only %d %ss, numbered from 0", fault.text, nodeCounts[fault.role], fault.role)
		}
		if fault.offset >= options.Workload.Duration {
			return fmt.Errorf("--fault=%s: expected an offset below --duration, which is %v", fault.text, options.Workload.Duration)
		}
		for otherIndex, other := range options.Faults {
			if otherIndex != index && other.overlapsPeriod(fault.nodeID, fault.offset, fault.offset) {
				return fmt.Errorf("--fault=%s begins during --fault=%s", fault.text, other.text)
			}
		}
	}
	return nil
}

// selectQueryNode returns the first worker that has no fault, or else the first that recovers from all of its faults.
func (options *Options) selectQueryNode() string {
	for _, allowsRecovery := range []bool{false, true} {
		for index := range options.Workers {
			id := fmt.Sprint("worker-", index)
			if !slices.ContainsFunc(options.Faults, func(fault Fault) bool { return fault.nodeID == id && (!allowsRecovery || fault.duration == 0) }) {
				return id
			}
		}
	}
	return "worker-0"
}

func (current *measurement) injectFault(ctx context.Context, fault Fault) error {
	begin, end := current.usage.killNode, current.usage.restartNode
	if !fault.isKill {
		begin = func(id string) error { return current.run.Cluster.SignalNode(id, syscall.SIGSTOP) }
		end = func(id string) error { return current.run.Cluster.SignalNode(id, syscall.SIGCONT) }
	}
	err := current.runAtOffset(ctx, fault.offset, "begin "+fault.text, func() error { return begin(fault.nodeID) })
	if err != nil || fault.duration == 0 {
		return err
	}
	return current.runAtOffset(ctx, fault.offset+fault.duration, "end "+fault.text, func() error { return end(fault.nodeID) })
}

func (current *measurement) runAtOffset(ctx context.Context, offset time.Duration, description string, action func() error) error {
	if err := load.SleepUntil(ctx, current.start.Add(offset)); err != nil {
		return err
	}
	current.progress.Printf("  %v: %s", offset, description)
	if err := action(); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

// changeRules narrows the filter of every tenth recording rule. It retries, because a fault may be in effect.
func (current *measurement) changeRules(ctx context.Context) error {
	const maxAttemptCount = 20
	config := current.options.Workload
	rules := workload.GenerateRules(config)
	for index := changedRuleStride - 1; index < config.RuleCount; index += changedRuleStride {
		if !rules[index].Keep {
			rules[index].Expression = strings.Replace(rules[index].Expression, "{ ", "{ duration > 1ms && ", 1)
		}
	}
	request := api.ApplyRequest{Files: workload.FormatRuleFiles(config, rules, current.options.Window), RolloutSeconds: rolloutSeconds}
	return current.runAtOffset(ctx, current.options.RuleChange, "change rules", func() error {
		for attemptCount := 1; ; attemptCount++ {
			response, err := current.run.Client.ApplyRules(ctx, request)
			if err == nil {
				current.report.RuleChange = fmt.Sprintf("%d rules changed in set %d, active from %v after the start",
					len(response.Changed), response.RuleSet, time.Unix(response.ActiveFrom, 0).Sub(current.start).Round(time.Second))
			}
			if err == nil || attemptCount == maxAttemptCount || load.SleepUntil(ctx, time.Now().Add(time.Second)) != nil {
				return err
			}
		}
	})
}

package export

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// newEnvironment needs virtual time wherever a request fails, because a long attempt retries it.
func newEnvironment() *state.Environment {
	return &state.Environment{Settings: state.Settings{PartitionCount: 1}, Scheduler: platform.NewSystemScheduler(), Meta: &simulation.MetaStore{}, Logger: slog.New(slog.DiscardHandler)}
}

func readSnapshot(t *testing.T, environment *state.Environment) *state.Snapshot {
	snapshot, err := environment.NewReader().ReadAll()
	otlptest.CheckNoError(t, err)
	return snapshot
}

func buildLines() (lines []byte) {
	for index := range 2*maxRequestSamples + 1 {
		lines = fmt.Appendf(lines, "<%d>\n", index)
	}
	return lines
}

// sendLines sends a unit with one item per line from the committed position, as a new worker would.
func sendLines(t *testing.T, environment *state.Environment, send Sender) error {
	partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, send)
	partition.source = &windowSource{Partition: partition}
	return sendLinesAgain(t, partition)
}

// sendLinesAgain is sendLines for a partition that keeps the state of its earlier attempts.
func sendLinesAgain(t *testing.T, partition *Partition) error {
	environment := partition.environment
	return partition.sendUnit(readSnapshot(t, environment), &unit{nextSequence: 1, visitItems: func(visit itemVisitor) error {
		for line := range bytes.Lines(buildLines()) {
			if err := visit(itemKey{id: xxh3.Hash(line)}, line, 1); err != nil {
				return err
			}
		}
		return nil
	}})
}

func TestFailedUnitResumesAfterItsLastAnsweredRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment := newEnvironment()
		var actual []byte
		for attempt := range 3 {
			requestCount := 0
			err := sendLines(t, environment, func(request []byte) error {
				if requestCount++; requestCount > 1 {
					return errors.New("connection refused")
				}
				actual = append(actual, request...)
				return nil
			})
			if (err == nil) != (attempt == 2) {
				t.Fatalf("attempt %d returned %v, expected only attempt 2 to succeed", attempt, err)
			}
		}
		if expected := buildLines(); !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
		}
	})
}

func TestLongDeliveryRetriesWithoutRestartingItsUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment, requestCount := newEnvironment(), 0
		current := delivery{startTime: -time.Minute, Partition: newPartition(environment, nil, state.KindForward, 0, func([]byte) error {
			if requestCount++; requestCount == 1 {
				return &RetryError{Message: "too many requests"}
			}
			return nil
		})}
		if err := current.sendRequest(nil); err != nil || requestCount != 2 {
			t.Errorf("sendRequest returned %v after %d requests, expected success after 2", err, requestCount)
		}
	})
}

func TestOnlyTheInvalidItemIsSkippedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment, invalidLine := newEnvironment(), []byte("<2345>\n")
		var actual []byte
		otlptest.CheckNoError(t, sendLines(t, environment, func(request []byte) error {
			if bytes.Contains(request, invalidLine) {
				return &RejectedError{Message: "label too long"}
			}
			actual = appendUnlessProbe(actual, request)
			return nil
		}))
		if expected := bytes.Replace(buildLines(), invalidLine, nil, 1); !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
		}
		problems := strings.Join(ListCursorProblems(readSnapshot(t, environment), &state.Node{}, 0), "\n")
		for _, expected := range []string{"has rejected 1 ", "label too long", "lacks the destination"} {
			if !strings.Contains(problems, expected) {
				t.Errorf("problems are %q, expected %q", problems, expected)
			}
		}
	})
}

// Mimir and Thanos store the other samples of a request with samples beyond their out-of-order window.
func TestSamplesBeyondTheOutOfOrderWindowAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for pattern, expected := range map[string]int64{"<": 2*maxRequestSamples + 1, "<0>": 1, "<2345>": 1} {
			environment, requestCount := newEnvironment(), 0
			otlptest.CheckNoError(t, sendLines(t, environment, func(request []byte) error {
				if requestCount++; bytes.Contains(request, []byte(pattern)) {
					return &RejectedError{Message: "too old", PartialCount: 1, IsCountUnknown: true}
				}
				return nil
			}))
			actual := readSnapshot(t, environment).Cursors.Exports[state.KindWrite][0].Export.Rejection.TotalCount
			if actual != expected || requestCount > 5 {
				t.Errorf("pattern=%q: %d samples count as rejected after %d requests, expected %d after at most 5",
					pattern, actual, requestCount, expected)
			}
		}
	})
}

func TestNothingIsSkippedIfEveryRequestIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment := newEnvironment()
		err := sendLines(t, environment, func([]byte) error { return &RejectedError{Message: "no tenant"} })
		actual := readSnapshot(t, environment).Cursors.Exports[state.KindWrite][0].Export
		if err == nil || !reflect.DeepEqual(actual, state.ExportPosition{}) {
			t.Errorf("position is %+v with error %v, expected no progress and an error", actual, err)
		}
	})
}

func TestNothingIsSkippedIfRejectionsEndBeforeTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var actual []byte
		hasRecovered := false
		otlptest.CheckNoError(t, sendLines(t, newEnvironment(), func(request []byte) error {
			if hasRecovered = hasRecovered || isProbe(request); !hasRecovered {
				return &RejectedError{Message: "cannot read the request body"}
			}
			actual = appendUnlessProbe(actual, request)
			return nil
		}))
		if expected := buildLines(); !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes that differ from the %d expected", len(actual), len(expected))
		}
	})
}

func TestRejectedRuleCostsBoundedRequestsAndSparesOtherRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment, requestCount := newEnvironment(), 0
		var actual, expected []byte
		partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, nil)
		partition.send = func(request []byte) error {
			requestCount++
			if bytes.Contains(request, []byte("limited")) {
				return &RejectedError{Message: "series limit", StoresValidData: true}
			}
			actual = append(actual, request...)
			return nil
		}
		const groupCount = 10*maxRequestSamples + 7
		visitItems := func(visit itemVisitor) (err error) {
			for _, ruleName := range []string{"before", "limited", "after"} {
				for _, group := range listCustomers(ruleName, groupCount) {
					if ruleName != "limited" {
						expected = append(expected, group...)
					}
					err = errors.Join(err, visit(itemKey{id: xxh3.HashString(group), ruleName: ruleName}, []byte(group), 1))
				}
			}
			return err
		}
		otlptest.CheckNoError(t,
			partition.sendUnit(readSnapshot(t, environment), &unit{nextSequence: 1, visitItems: visitItems}))
		if !bytes.Equal(actual, expected) || requestCount > 150 {
			t.Errorf("received %d bytes in %d requests, expected %d in at most 150",
				len(actual), requestCount, len(expected))
		}
		rejection := partition.getCursor(readSnapshot(t, environment)).Export.Rejection
		if rejection.TotalCount != groupCount || !strings.Contains(rejection.LastMessage, "rule limited") {
			t.Errorf("rejection is %+v, expected %d samples and the rule's name", rejection, groupCount)
		}
	})
}

type manualScheduler struct {
	platform.Scheduler
	uptime time.Duration
}

func (scheduler *manualScheduler) Uptime() time.Duration { return scheduler.uptime }

func TestLagGrowsWhileOneUnitIsUnsent(t *testing.T) {
	environment := newEnvironment()
	scheduler := &manualScheduler{Scheduler: environment.Scheduler}
	environment.Scheduler = scheduler
	partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, nil)
	for _, expected := range []int64{105, 205} {
		failing := &unit{lagSeconds: 5, visitItems: func(itemVisitor) error {
			scheduler.uptime += 100 * time.Second
			return errLostResponse
		}}
		err := partition.sendUnit(readSnapshot(t, environment), failing)
		if _, actual := partition.GetLag(); actual != expected {
			t.Errorf("lag is %d s after the error %v, expected %d", actual, err, expected)
		}
	}
}

func TestItemAfterAFullRequestIsLeftToItsDeferredRule(t *testing.T) {
	environment := newEnvironment()
	environment.Scheduler = &manualScheduler{Scheduler: environment.Scheduler}
	partition := newPartition(environment, nil, state.KindWrite, 0, func(request []byte) error {
		if isProbe(request) {
			return nil
		}
		return &RejectedError{Message: "label too long"}
	})
	partition.source = &windowSource{Partition: partition}
	current := delivery{Partition: partition, isolatedGroupCounts: map[string]int{}}
	for index := range uint64(maxRequestSamples + 1) {
		otlptest.CheckNoError(t, current.addItem(itemKey{id: index + 1, ruleName: "refused"}, []byte("sample"), 1))
	}
	otlptest.CheckNoError(t, current.flushItems())
	if actual := current.position.DeferredRules; len(actual) != 1 || actual[0].AfterItemID != maxIsolatedGroupCount {
		t.Errorf("deferred rules are %+v, expected one with AfterItemID=%d", actual, maxIsolatedGroupCount)
	}
}

func TestRuleIsDeferredOnceIsolationHasLastedOneWindow(t *testing.T) {
	environment := newEnvironment()
	scheduler := &manualScheduler{Scheduler: environment.Scheduler}
	environment.Scheduler, environment.Settings.Window = scheduler, 10*time.Second
	partition := newPartition(environment, object.NewClient(environment, nil), state.KindWrite, 0, func(request []byte) error {
		if isProbe(request) { // One probe confirms each refused group.
			scheduler.uptime += 4 * time.Second
			return nil
		}
		return &RejectedError{Message: "label too long"}
	})
	partition.source = &windowSource{Partition: partition}
	current := delivery{Partition: partition, isolatedGroupCounts: map[string]int{}}
	for index := range uint64(maxIsolatedGroupCount - 1) {
		otlptest.CheckNoError(t, current.addItem(itemKey{id: index + 1, ruleName: "refused"}, []byte("sample"), 1))
	}
	otlptest.CheckNoError(t, current.flushItems())
	if actual := current.position.DeferredRules; len(actual) != 1 || actual[0].AfterItemID != 4 {
		t.Errorf("deferred rules are %+v, expected one with AfterItemID=4", actual)
	}
}

package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	modelStep     = 10 * time.Millisecond
	flushInterval = 10 * time.Second
	requestBytes  = 27_500
	// The model's processor can ingest and reduce maxRequestRate requests per second. Work is in units of one request.
	maxRequestRate = 1400
	refusalWork    = 0.05
	floodName      = "flood"
)

type modelRequest struct {
	sender      string
	arrivalTime time.Duration
}

func (request modelRequest) FindSender() string { return request.sender }

type modelFlush struct {
	work    float64
	dueTime time.Duration
}

// model is a collector whose ingest and reduce share one processor.
type model struct {
	limiter *Limiter
	random  *rand.Rand
	now     time.Duration
	// ingestWork is the share of ingest in the work of a request, and ingestPriority its share of a busy processor.
	ingestWork, ingestPriority float64
	isPaused, isReduceBlocked  bool

	queue                       []modelRequest
	flushes                     []modelFlush
	ingestCredit, unflushedWork float64
	utilization                 float64
	reduce                      ReduceState
}

type modelResult struct {
	latencies                     []time.Duration
	refusedCount, admittedCount   int
	otherCount, otherRefusedCount int // Of the senders other than floodName.
	maxFlushDelay                 time.Duration
}

func (result *modelResult) findLatencyP99() time.Duration {
	slices.Sort(result.latencies)
	return result.latencies[len(result.latencies)*99/100]
}

func newModel(ingestWork, ingestPriority float64) *model {
	collector := &model{random: rand.New(rand.NewPCG(1, 2)), ingestWork: ingestWork, ingestPriority: ingestPriority}
	collector.limiter = NewLimiter(flushInterval, func() ReduceState { return collector.reduce })
	collector.limiter.backlog.hasIdleCores = func() bool { return collector.utilization < 0.8 }
	return collector
}

func runModels(t *testing.T, check func(*testing.T, *model)) {
	for _, ingestWork := range []float64{0.3, 0.5, 0.75} {
		for _, ingestPriority := range []float64{0.75, 0.95} {
			t.Run(fmt.Sprint("work=", ingestWork, ",priority=", ingestPriority), func(t *testing.T) {
				check(t, newModel(ingestWork, ingestPriority))
			})
		}
	}
}

// offerLoad sends load times the maximum from 600 services of uneven size, and floodLoad times it from one more.
func (collector *model) offerLoad(duration time.Duration, load, floodLoad float64) *modelResult {
	result, services := &modelResult{}, rand.NewZipf(collector.random, 1.01, 1, 599)
	for end := collector.now + duration; collector.now < end; collector.now += modelStep {
		for range int((load+floodLoad)*maxRequestRate*modelStep.Seconds() + collector.random.Float64()) {
			request := modelRequest{sender: floodName, arrivalTime: collector.now}
			if collector.random.Float64()*(load+floodLoad) < load {
				request.sender = fmt.Sprint("service-", services.Uint64())
			}
			collector.queue = append(collector.queue, request)
		}
		if collector.now%flushInterval == 0 {
			collector.flushes = append(collector.flushes, modelFlush{collector.unflushedWork, collector.now})
			collector.unflushedWork = 0
		}
		if !collector.isPaused {
			collector.runProcessor(result)
		}
	}
	if len(collector.flushes) > 0 {
		result.maxFlushDelay = max(result.maxFlushDelay, collector.now-collector.flushes[0].dueTime)
	}
	return result
}

func (collector *model) runProcessor(result *modelResult) {
	work := maxRequestRate * modelStep.Seconds()
	collector.reduce.IsRunning = len(collector.flushes) > 0
	if !collector.reduce.IsRunning || collector.isReduceBlocked {
		collector.recordUtilization(1 - collector.runIngest(work, result)/work)
		return
	}
	collector.recordUtilization(1)
	unusedWork := collector.runIngest(work*collector.ingestPriority, result)
	collector.reduce.ProgressCount++
	flush := &collector.flushes[0]
	flush.work -= work*(1-collector.ingestPriority) + unusedWork
	if flush.work <= 0 {
		result.maxFlushDelay = max(result.maxFlushDelay, collector.now-flush.dueTime)
		collector.flushes = collector.flushes[1:]
	}
}

func (collector *model) recordUtilization(utilization float64) {
	collector.utilization = updateAverage(collector.utilization, utilization, modelStep, time.Second)
}

func (collector *model) runIngest(work float64, result *modelResult) (unusedWork float64) {
	collector.ingestCredit += work
	for ; collector.ingestCredit > 0 && len(collector.queue) > 0; collector.queue = collector.queue[1:] {
		request := collector.queue[0]
		offer := otlp.Offer{Request: request, ByteCount: requestBytes, QueueAge: collector.now - request.arrivalTime}
		result.latencies = append(result.latencies, offer.QueueAge)
		isAdmitted := collector.limiter.AdmitRequest(offer, collector.now)
		if isAdmitted {
			result.admittedCount++
			collector.ingestCredit -= collector.ingestWork
			collector.unflushedWork += 1 - collector.ingestWork
		} else {
			result.refusedCount++
			collector.ingestCredit -= refusalWork
		}
		if request.sender != floodName {
			result.otherCount++
			if !isAdmitted {
				result.otherRefusedCount++
			}
		}
	}
	unusedWork = max(collector.ingestCredit, 0)
	collector.ingestCredit -= unusedWork
	return unusedWork
}

func checkNoRefusal(t *testing.T, phase string, result *modelResult) {
	t.Helper()
	if result.refusedCount > 0 {
		t.Errorf("%s: %d requests were refused, expected none", phase, result.refusedCount)
	}
}

func TestTwiceTheMaximumCostsRefusalsInsteadOfDelay(t *testing.T) {
	const duration = 5 * time.Minute
	runModels(t, func(t *testing.T, collector *model) {
		normalDelay := collector.offerLoad(time.Minute, 0.7, 0).maxFlushDelay
		result := collector.offerLoad(duration, 2, 0)
		share := float64(result.admittedCount) / duration.Seconds() / maxRequestRate
		latency, addedDelay := result.findLatencyP99(), result.maxFlushDelay-normalDelay
		t.Logf("admitted_share=%.2f latency_p99=%s added_flush_delay=%s", share, latency, addedDelay)
		if share < 0.9 || latency > 500*time.Millisecond || addedDelay > 15*time.Second {
			t.Error("expected a share of at least 0.9, a latency of at most 500ms and a delay of at most 15s")
		}
		collector.offerLoad(time.Minute, 0.7, 0)
		if actual := collector.limiter.ListProblems(collector.now); len(actual) > 0 {
			t.Errorf("problems are %q a minute after the overload, expected none", actual)
		}
		checkNoRefusal(t, "after the overload", collector.offerLoad(time.Minute, 0.7, 0))
	})
}

func TestFloodingServiceIsRefusedFirstAndNamed(t *testing.T) {
	runModels(t, func(t *testing.T, collector *model) {
		collector.offerLoad(time.Minute, 0.3, 0)
		result := collector.offerLoad(2*time.Minute, 0.3, 2)
		t.Logf("%d of the %d requests of other services were refused", result.otherRefusedCount, result.otherCount)
		if 100*result.otherRefusedCount > result.otherCount {
			t.Error("expected at most 1%")
		}
		actual, expected := collector.limiter.ListProblems(collector.now), `refuses requests of "`+floodName
		if len(actual) != 1 || !strings.Contains(actual[0], expected) {
			t.Errorf("problems are %q, expected one with %q", actual, expected)
		}
	})
}

func TestBurstsAndFaultsCauseNoRefusal(t *testing.T) {
	runModels(t, func(t *testing.T, collector *model) {
		collector.offerLoad(time.Minute, 0.3, 0)
		checkNoRefusal(t, "burst", collector.offerLoad(time.Minute, 0.9, 0))
		for _, duration := range []time.Duration{3 * time.Second, 10 * time.Second, time.Minute} {
			for index, hasFault := range []*bool{&collector.isReduceBlocked, &collector.isPaused} {
				phase := fmt.Sprintf("fault %d of %s", index, duration)
				*hasFault = true
				checkNoRefusal(t, phase, collector.offerLoad(duration, 0.7, 0))
				*hasFault = false
				checkNoRefusal(t, "after "+phase, collector.offerLoad(4*duration+time.Minute, 0.7, 0))
			}
		}
	})
}

func TestEarlierFaultDoesNotExcuseReduceDuringOverload(t *testing.T) {
	collector := newModel(0.75, 0.95)
	collector.isReduceBlocked = true
	collector.offerLoad(30*time.Second, 2, 0)
	collector.isReduceBlocked = false
	collector.offerLoad(time.Minute, 2, 0)
	if actual := collector.offerLoad(time.Minute, 2, 0).maxFlushDelay; actual > 2*flushInterval {
		t.Errorf("a flush ended %s after it was due, expected at most %s", actual, 2*flushInterval)
	}
}

func TestSlowMachineWithLittleTrafficRefusesNothing(t *testing.T) {
	limiter := NewLimiter(flushInterval, func() ReduceState { return ReduceState{} })
	offer := otlp.Offer{Request: modelRequest{sender: "only"}, ByteCount: requestBytes, QueueAge: 5 * time.Second}
	for now := time.Duration(0); now < time.Minute; now += 900 * time.Millisecond {
		for range 60 { // 3,333 spans/s, in bursts.
			if !limiter.AdmitRequest(offer, now) {
				t.Fatalf("a request was refused at %s", now)
			}
		}
	}
}

func TestLateReduceIsReportedButRefusesNothingWhileCoresAreIdle(t *testing.T) {
	collector := newModel(0.1, 0.95)
	collector.limiter.backlog.hasIdleCores = func() bool { return true }
	checkNoRefusal(t, "late reduce", collector.offerLoad(time.Minute, 1.5, 0))
	if actual := collector.limiter.ListProblems(collector.now); len(actual) != 1 || !strings.HasPrefix(actual[0], "behind") {
		t.Errorf("problems are %q, expected that the collector is behind", actual)
	}
	collector.offerLoad(2*time.Minute, 0.3, 0)
	if actual := collector.limiter.ListProblems(collector.now); len(actual) > 0 {
		t.Errorf("problems are %q after the catch-up, expected none", actual)
	}
}

func TestConnectionLimitIsReportedForAMinute(t *testing.T) {
	limiter := NewLimiter(flushInterval, func() ReduceState { return ReduceState{} })
	limiter.RecordConnectionLimit(256, time.Hour)
	if actual := limiter.ListProblems(time.Hour + time.Minute); len(actual) != 1 || !strings.Contains(actual[0], " 256 ") {
		t.Errorf("problems are %q, expected one with the limit", actual)
	}
	if actual := limiter.ListProblems(time.Hour + 2*time.Minute); len(actual) > 0 {
		t.Errorf("problems are %q after two minutes, expected none", actual)
	}
}

func TestShortWaitsDoNotExcuseALateReduce(t *testing.T) {
	collector, refusedCount := newModel(0.1, 0.95), 0
	collector.limiter.backlog.hasIdleCores = func() bool { return collector.isReduceBlocked }
	for range 15 {
		refusedCount += collector.offerLoad(2*time.Second, 1.5, 0).refusedCount
		collector.isReduceBlocked = true
		refusedCount += collector.offerLoad(time.Second, 1.5, 0).refusedCount
		collector.isReduceBlocked = false
	}
	if refusedCount == 0 {
		t.Error("no request was refused in 45 s at 1.5 times the maximum")
	}
}

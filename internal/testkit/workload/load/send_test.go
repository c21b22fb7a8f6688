package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const testSpanCount = 2000

var testOptions = Options{Timeout: time.Minute, MaxAttempts: 2, RetryDelay: time.Millisecond, MaxInFlight: 100, Connections: 4}

// testCollector counts the copies of each encoded span that it receives, whatever reply returns.
type testCollector struct {
	reply func() (otlp.Outcome, error)
	urls  []string

	mutex      sync.Mutex
	spanCopies map[string]int
}

func (collector *testCollector) Export(request []byte) (otlp.Outcome, error) {
	collector.mutex.Lock()
	err := countSpanCopies(collector.spanCopies, request)
	collector.mutex.Unlock()
	if err != nil || collector.reply == nil {
		return otlp.Outcome{}, err
	}
	return collector.reply()
}

func (collector *testCollector) getSpanCopies() map[string]int {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	return maps.Clone(collector.spanCopies)
}

func countSpanCopies(spanCopies map[string]int, request []byte) error {
	var scanner otlp.Scanner
	return scanner.Validate(request, func(span *otlp.Span) error {
		spanCopies[string(span.Envelope.Resource)+string(span.Encoded)]++
		return nil
	})
}

func startCollector(t *testing.T, reply func() (otlp.Outcome, error)) *testCollector {
	t.Helper()
	collector := &testCollector{reply: reply, spanCopies: map[string]int{}}
	server := receiver.New(otlptest.SinkFunc(collector.Export), receiver.Options{MaxInFlightBytes: 1 << 30})
	var servers sync.WaitGroup
	for scheme, serve := range map[string]func(net.Listener) error{"grpc://": server.ServeGRPC, "http://": server.ServeOTLPHTTP} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		collector.urls = append(collector.urls, scheme+listener.Addr().String())
		servers.Go(func() { _ = serve(listener) })
	}
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context()) // The context has ended, so connections close at once.
		servers.Wait()
	})
	return collector
}

// newTestFleet returns testSpanCount spans whose requests have all been due for between 8 and 10 s.
func newTestFleet(t *testing.T, configure func(*workload.Config)) *workload.Fleet {
	t.Helper()
	config := workload.NewDefaultConfig()
	config.Rate, config.Duration = testSpanCount/2, 2*time.Second
	if configure != nil {
		configure(&config)
	}
	fleet, err := workload.NewFleet(config, time.Now().Add(-11*time.Second))
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func sendFleet(t *testing.T, fleet *workload.Fleet, target Target, options Options) (Summary, []Attempt) {
	t.Helper()
	var attempts []Attempt
	summary, err := Send(t.Context(), fleet, target, options, func(attempt Attempt) { attempts = append(attempts, attempt) })
	if err != nil {
		t.Fatal(err)
	}
	return summary, attempts
}

func refuseRequest() (otlp.Outcome, error) { return otlp.Outcome{}, errors.New("disk is full") }

func TestRecordReplaysRebatchedRetries(t *testing.T) {
	healthy, refusing := startCollector(t, nil), startCollector(t, refuseRequest)
	fleet := newTestFleet(t, nil)
	summary, attempts := sendFleet(t, fleet, Target{Endpoints: append(healthy.urls, refusing.urls...), ShardCount: 1}, testOptions)
	if summary.AcknowledgedSpanCount != testSpanCount || summary.FailedAttemptCount != 20 || summary.AttemptCount != 80 {
		t.Errorf("summary is %v, expected every span acknowledged in 80 attempts, of which 20 failed", summary)
	}

	var record bytes.Buffer
	writer := NewRecordWriter(&record, fleet)
	for _, attempt := range attempts {
		writer.WriteAttempt(attempt)
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	fleet, attempts, err := ReadRecord(&record)
	if err != nil {
		t.Fatal(err)
	}
	replayed := map[Outcome]map[string]int{OutcomeAcknowledged: {}, OutcomeRefused: {}}
	err = Replay(fleet, attempts, func(attempt Attempt, request []byte) error {
		return countSpanCopies(replayed[attempt.Outcome], request)
	})
	if err != nil {
		t.Fatal(err)
	}
	for outcome, collector := range map[Outcome]*testCollector{OutcomeAcknowledged: healthy, OutcomeRefused: refusing} {
		if actual, expected := replayed[outcome], collector.getSpanCopies(); !maps.Equal(actual, expected) {
			t.Errorf("the %d replayed %s spans differ from the %d received", len(actual), outcome, len(expected))
		}
	}
}

func TestShardsSendEachSpanOnceAndDuplicatesToAnotherCollector(t *testing.T) {
	first, second := startCollector(t, nil), startCollector(t, nil)
	fleet := newTestFleet(t, func(config *workload.Config) { config.DuplicateShare, config.JSONShare = 1, 0.2 })
	for shardIndex := range 2 {
		summary, _ := sendFleet(t, fleet, Target{Endpoints: append(first.urls, second.urls...), ShardIndex: shardIndex, ShardCount: 2}, testOptions)
		if summary.AcknowledgedSpanCount != testSpanCount/2 || summary.DuplicateSpanCount != testSpanCount/2 || summary.Latency.P50 < 7*time.Second {
			t.Errorf("shard %d: summary is %v, expected half of the spans twice, and latencies from due times over 7 s ago", shardIndex, summary)
		}
	}
	for _, collector := range []*testCollector{first, second} {
		if actual := len(collector.getSpanCopies()); actual != testSpanCount {
			t.Errorf("collector has %d unique spans, expected %d", actual, testSpanCount)
		}
	}
}

func TestOutcomes(t *testing.T) {
	for name, testCase := range map[string]struct {
		reply    func() (otlp.Outcome, error)
		timeout  time.Duration
		expected [4]int64
	}{
		"partial success": {func() (otlp.Outcome, error) { return otlp.Outcome{RejectedSpanCount: 1, Message: "late"}, nil }, time.Minute, [4]int64{1960, 40, 0, 0}},
		"rejected":        {func() (otlp.Outcome, error) { return otlp.Outcome{}, otlp.ErrRejected }, time.Minute, [4]int64{0, 2000, 0, 0}},
		"refused":         {refuseRequest, time.Minute, [4]int64{0, 0, 2000, 0}},
		"timeout":         {nil, time.Nanosecond, [4]int64{0, 0, 0, 2000}},
	} {
		for _, isMinimal := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/minimal=%v", name, isMinimal), func(t *testing.T) {
				options := testOptions
				options.Timeout, options.MaxAttempts, options.MinimalClient = testCase.timeout, 1, isMinimal
				summary, _ := sendFleet(t, newTestFleet(t, nil), Target{Endpoints: startCollector(t, testCase.reply).urls, ShardCount: 1}, options)
				actual := [4]int64{summary.AcknowledgedSpanCount, summary.RejectedSpanCount, summary.RefusedSpanCount, summary.InDoubtSpanCount}
				if actual != testCase.expected {
					t.Errorf("acknowledged, rejected, refused and in-doubt counts are %v, expected %v", actual, testCase.expected)
				}
			})
		}
	}
}

func TestMinimalClientSendsRequestsLargerThanTheFlowControlWindow(t *testing.T) {
	collector, options := startCollector(t, nil), testOptions
	options.MinimalClient, options.MaxInFlight = true, 2
	fleet := newTestFleet(t, func(config *workload.Config) { config.SpanBytes, config.BatchSpans = 12_000, 100 })
	summary, _ := sendFleet(t, fleet, Target{Endpoints: collector.urls, ShardCount: 1}, options)
	if actual := len(collector.getSpanCopies()); actual != testSpanCount || summary.FailedAttemptCount != 0 {
		t.Errorf("collector has %d spans after %v, expected %d and no failure", actual, summary, testSpanCount)
	}
}

func TestRequestsStartAtDueTimeWithoutWaitingForReplies(t *testing.T) {
	const requestCount = 20
	var arrivals sync.WaitGroup
	arrivals.Add(requestCount)
	collector := startCollector(t, func() (otlp.Outcome, error) {
		arrivals.Done()
		arrivals.Wait()
		return otlp.Outcome{}, nil
	})
	fleet := newTestFleet(t, func(config *workload.Config) { config.Duration = time.Second }).StartAt(time.Now().Add(-time.Second))
	summary, attempts := sendFleet(t, fleet, Target{Endpoints: collector.urls, ShardCount: 1}, testOptions)
	if summary.AttemptCount != requestCount || summary.FailedAttemptCount != 0 {
		t.Errorf("summary is %v, expected %d successful attempts", summary, requestCount)
	}
	for _, attempt := range attempts {
		if attempt.SentUnixNanos < attempt.DueUnixNanos-int64(time.Millisecond) {
			t.Errorf("attempt %+v was sent before its due time", attempt)
		}
	}
}

func TestCancellationStopsTraffic(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fleet := newTestFleet(t, func(config *workload.Config) { config.Duration = time.Hour })
	summary, err := Send(ctx, fleet, Target{Endpoints: startCollector(t, nil).urls, ShardCount: 1}, testOptions, func(Attempt) { cancel() })
	if err != nil || summary.SpanCount == 0 || summary.AcknowledgedSpanCount != summary.SpanCount {
		t.Errorf("summary is %v with error %v, expected every sent span to be acknowledged", summary, err)
	}
}

func TestSendRejectsInvalidTarget(t *testing.T) {
	urls := startCollector(t, nil).urls
	for expected, target := range map[string]Target{
		"--endpoint is missing": {ShardCount: 1},
		"--shard-index is 2":    {Endpoints: urls, ShardIndex: 2, ShardCount: 2},
		"--endpoint: ":          {Endpoints: []string{urls[0], "://"}, ShardCount: 1},
	} {
		_, err := Send(t.Context(), newTestFleet(t, nil), target, testOptions, func(Attempt) {})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestReadRecordRejectsInvalidInput(t *testing.T) {
	var header bytes.Buffer
	if err := NewRecordWriter(&header, newTestFleet(t, nil)).Flush(); err != nil {
		t.Fatal(err)
	}
	for expected, record := range map[string]string{
		"record version is 2":    `{"version": 2}`,
		"--rate is 0":            `{"version": 1}`,
		"line 2: unexpected EOF": header.String() + `{"block": 1`,
		"is not in the workload": header.String() + `{"request": 999}`,
	} {
		_, _, err := ReadRecord(strings.NewReader(record))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestLatencyPercentiles(t *testing.T) {
	var histogram LatencyHistogram
	for index := range 1000 {
		histogram.AddLatency(time.Duration(index+1) * time.Millisecond)
	}
	latency := histogram.SummarizeLatency()
	for expected, actual := range map[time.Duration]time.Duration{
		500 * time.Millisecond: latency.P50, 990 * time.Millisecond: latency.P99, 999 * time.Millisecond: latency.P999, time.Second: latency.Max,
	} {
		if actual < expected || actual > expected+expected/100 {
			t.Errorf("percentile is %v, expected %v or up to 1%% more", actual, expected)
		}
	}
}

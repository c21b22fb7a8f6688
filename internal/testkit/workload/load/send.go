package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// Options configures the client side of Send.
type Options struct {
	Timeout     time.Duration `default:"10s" help:"Timeout of one attempt."`
	MaxAttempts int           `default:"5" help:"Attempts per span. Each retry goes to the next collector."`
	RetryDelay  time.Duration `default:"250ms" help:"Delay before the first retry. It doubles with each retry, up to 30s; a longer delay from the server replaces it."`
	MaxInFlight int           `default:"10000" help:"Requests in progress, beyond which due requests wait. The wait counts as latency."`
	Connections int           `default:"256" help:"Connections per transport, over all endpoints. Hosts beyond it share connections."`
	// EjectionTimeout keeps a failed zone from filling MaxInFlight (journal/full-size-procedure.md). It is off because fault
	// tests need requests at failing collectors. Turn it on to measure the latency of a cluster behind a load balancer.
	EjectionTimeout time.Duration `help:"As a load balancer would, avoid a collector that has failed or has not replied for this long, until a probe succeeds (default: never)."`
	// MinimalClient saves CPU time and memory (journal/benchmark-method.md). It is off because the headline number is
	// defined with the stock libraries. Turn it on when the generator limits a run.
	MinimalClient bool `help:"Write gRPC and HTTP/1.1 requests directly, one at a time per connection, which is cheaper than the stock libraries."`
}

// Target says where traffic goes, and which shard of it this process sends.
type Target struct {
	Endpoints  []string `name:"endpoint" placeholder:"URL" help:"grpc://HOST:PORT or http://HOST:PORT of a collector, or grpcs or https for TLS. Repeat it for each collector and transport."`
	ShardIndex int      `default:"0" help:"Shard of the traffic that this process sends."`
	ShardCount int      `default:"1" help:"Number of processes that share the traffic."`

	Credentials security.Credentials `kong:"-"`
}

const maxRetryDelay = 30 * time.Second

func checkArguments(config workload.Config, target Target, options Options) error {
	switch {
	case len(target.Endpoints) == 0:
		return errors.New("--endpoint is missing, expected at least one grpc://HOST:PORT or http://HOST:PORT")
	case target.ShardIndex < 0 || target.ShardIndex >= target.ShardCount:
		return fmt.Errorf("--shard-index is %d, expected at least 0 and less than --shard-count, which is %d", target.ShardIndex, target.ShardCount)
	case options.Timeout <= 0 || options.MaxAttempts < 1 || options.MaxInFlight < 1:
		return fmt.Errorf("--timeout is %v, --max-attempts is %d and --max-in-flight is %d, expected positive values",
			options.Timeout, options.MaxAttempts, options.MaxInFlight)
	case config.JSONShare > 0 && options.MinimalClient:
		return fmt.Errorf("--json-share is %v, expected 0 with --minimal-client", config.JSONShare)
	case config.JSONShare > 0 && !slices.ContainsFunc(target.Endpoints, isHTTP):
		return fmt.Errorf("--json-share is %v, which needs an http:// endpoint", config.JSONShare)
	}
	return nil
}

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

type sender struct {
	options   Options
	endpoints *endpointSet
	inFlight  chan struct{} // Semaphore with one element per planned request in progress.
	tasks     sync.WaitGroup

	mutex     sync.Mutex // Protects the fields below.
	record    func(Attempt)
	summary   Summary
	latencies LatencyHistogram
}

// delivery is a request and the state of its retries.
type delivery struct {
	request      workload.Request
	encoded      []byte
	attemptIndex int
	retryDelay   time.Duration
	isInDoubt    bool // An attempt with these spans is in doubt.
}

// Send sends target's shard of fleet, and returns when every request has its final outcome. It calls record
// for each attempt, never concurrently. When ctx ends, Send starts no more attempts, waits for those in
// progress and returns their summary. Failed attempts are counted in the summary, and are not errors.
func Send(ctx context.Context, fleet *workload.Fleet, target Target, options Options, record func(Attempt)) (Summary, error) {
	if err := checkArguments(fleet.Config(), target, options); err != nil {
		return Summary{}, err
	}
	endpoints, err := dialEndpoints(target, &options)
	if err != nil {
		return Summary{}, err
	}
	run := &sender{options: options, endpoints: endpoints, inFlight: make(chan struct{}, options.MaxInFlight), record: record}
	// A spare goroutine plans each block before its first request is due.
	goroutineCount := fleet.CountConcurrentBlocks()/target.ShardCount + 2
	for index := range goroutineCount {
		run.tasks.Go(func() {
			run.sendBlocks(ctx, fleet, target.ShardIndex+index*target.ShardCount, goroutineCount*target.ShardCount)
		})
	}
	run.tasks.Wait()
	run.summary.ElapsedSeconds = max(0, time.Since(fleet.ComputeFirstDueTime(0)).Seconds())
	run.summary.Latency = run.latencies.SummarizeLatency()
	return run.summary, endpoints.closeConnections()
}

func (run *sender) sendBlocks(ctx context.Context, fleet *workload.Fleet, firstIndex, stride int) {
	block := fleet.NewBlock()
	for blockIndex := firstIndex; blockIndex < fleet.CountBlocks(); blockIndex += stride {
		block.Plan(blockIndex)
		for _, request := range block.Requests {
			buffer := requestBuffers.Get().(*[]byte)
			*buffer = block.AppendRequest((*buffer)[:0], request.ID)
			if SleepUntil(ctx, request.DueTime) != nil {
				return
			}
			select {
			case run.inFlight <- struct{}{}:
			case <-ctx.Done():
				return
			}
			run.tasks.Go(func() {
				first := delivery{request: request, encoded: *buffer, retryDelay: run.options.RetryDelay}
				// After a failure, a stock client may still be reading the buffer.
				if run.deliverRequest(ctx, first) == OutcomeAcknowledged {
					requestBuffers.Put(buffer)
				}
				<-run.inFlight
			})
		}
	}
}

// SleepUntil returns nil at deadline, or the error of ctx if it ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// deliverRequest makes one attempt, and after a retryable failure delivers the spans re-batched.
// It returns the outcome of that one attempt.
func (run *sender) deliverRequest(ctx context.Context, current delivery) Outcome {
	attempt, serverDelay := run.attemptExport(ctx, &current)
	isRetryable := attempt.Outcome == OutcomeRefused || attempt.Outcome == OutcomeInDoubt
	attempt.IsRetried = isRetryable && current.attemptIndex+1 < run.options.MaxAttempts
	run.recordAttempt(attempt, len(current.encoded))
	current.isInDoubt = current.isInDoubt || attempt.Outcome == OutcomeInDoubt
	current.attemptIndex++

	if !attempt.IsRetried || SleepUntil(ctx, time.Now().Add(max(current.retryDelay, serverDelay))) != nil {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		run.summary.addFinalAttempt(&attempt, current.request.IsDuplicate, current.isInDoubt)
		return attempt.Outcome
	}
	var retries sync.WaitGroup
	for _, request := range current.request.Rebatch() {
		retry := current
		retry.request, retry.retryDelay = request, min(2*current.retryDelay, maxRetryDelay)
		if request.ID != current.request.ID {
			retry.encoded = extractPart(current.encoded, request.ID.Part)
		}
		retries.Go(func() { run.deliverRequest(ctx, retry) })
	}
	retries.Wait()
	return attempt.Outcome
}

// attemptExport returns the attempt and the retry delay that the server asked for.
func (run *sender) attemptExport(ctx context.Context, current *delivery) (Attempt, time.Duration) {
	request := &current.request
	target := run.endpoints.selectConnection(request, current.attemptIndex, run.options.EjectionTimeout)
	exportOptions := exporter.Options{JSON: request.JSON}
	if request.Gzip {
		exportOptions.Compression = "gzip"
	}
	// Canceling an attempt in progress would leave its spans in doubt.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), run.options.Timeout)
	defer cancel()

	attempt := Attempt{
		RequestID: request.ID, Endpoint: target.url, SpanCount: int64(request.SpanCount),
		DueUnixNanos: request.DueTime.UnixNano(), SentUnixNanos: time.Now().UnixNano(),
		RetryCount: current.attemptIndex, IsDuplicate: request.IsDuplicate,
	}
	defer func() { target.health.recordOutcome(attempt.Outcome) }()
	outcome, err := target.client.Export(ctx, current.encoded, exportOptions)
	attempt.RepliedUnixNanos = time.Now().UnixNano()
	if err == nil {
		attempt.Outcome, attempt.RejectedSpanCount, attempt.Message = OutcomeAcknowledged, outcome.RejectedSpanCount, outcome.Message
		return attempt, 0
	}
	attempt.Message = err.Error()
	serverDelay := exporter.GetRetryDelay(err)
	switch {
	case !exporter.IsRetryable(err):
		attempt.Outcome = OutcomeRejected
	case serverDelay > 0:
		attempt.Outcome = OutcomeRefused
	default:
		attempt.Outcome = OutcomeInDoubt
	}
	return attempt, serverDelay
}

func (run *sender) recordAttempt(attempt Attempt, byteCount int) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.record(attempt)
	run.summary.AttemptCount++
	if attempt.Message != "" {
		run.summary.LastError = attempt.Message
	}
	if attempt.Outcome == OutcomeAcknowledged {
		run.summary.AcknowledgedByteCount += int64(byteCount)
		run.latencies.AddLatency(attempt.ComputeLatency())
	} else {
		run.summary.FailedAttemptCount++
	}
}

// extractPart returns a request with one half of the spans of a whole request. It reads the encoded
// request because the Block that planned it may hold a later block by the time of a retry.
func extractPart(request []byte, part workload.Part) []byte {
	var scanner otlp.Scanner
	var builder otlp.RequestBuilder
	spanIndex := 0
	err := scanner.Scan(request, func(span *otlp.Span) error {
		if part.ContainsSpan(spanIndex) {
			builder.Add(span.Envelope, span.Encoded)
		}
		spanIndex++
		return nil
	})
	if err != nil {
		panic(fmt.Sprintf("generated request is malformed: %v", err))
	}
	return builder.Finish()
}

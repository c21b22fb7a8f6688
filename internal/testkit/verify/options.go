package verify

import (
	"cmp"
	"context"
	"io"
	"runtime"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// Cluster is the part of the native API that the checks read. *api.Client implements it.
type Cluster interface {
	StreamResults(ctx context.Context, query api.ResultQuery, visit func(api.Result) error) error
	ListWindows(ctx context.Context, start, end *int64) ([]api.Window, error)
	// GetTrace returns an *api.Error with StatusCode 404 if no span is stored or pending.
	GetTrace(ctx context.Context, hexID string) (api.Trace, error)
	GetStatus(ctx context.Context) (api.Status, error)
	GetRulesStatus(ctx context.Context) (api.RulesStatus, error)
	GetRuleSet(ctx context.Context, number int64) (api.RuleSet, error)
}

// Spool stores requests outside memory. An empty *os.File that is open for reading and writing is a Spool.
type Spool interface {
	io.ReaderAt
	io.WriterAt
}

// Options configures a History and its Check. The zero value checks every rule and trace, in memory.
type Options struct {
	// Concurrency is the number of goroutines of Check; the default is GOMAXPROCS. With 1, Check
	// starts no goroutine and calls the Cluster in a deterministic order, as a simulator requires.
	Concurrency int
	// Spool, if not nil, receives the compressed requests (about 90 bytes per span), which otherwise
	// stay in memory. Check streams them, and retains about 50 bytes per span outside the trace sample.
	Spool Spool
	// MaxRuleCount, if positive, limits the comparison of results to a seeded subset of the rule names.
	// The subset has a rule of every function in use, even if that exceeds MaxRuleCount.
	MaxRuleCount int
	// TraceFraction is the seeded fraction of traces that Check fetches. The default is 1.
	TraceFraction float64
	// Seed selects the rule subset and the trace sample.
	Seed uint64
	// EarlierSelectors holds, by team, the selectors that precede its own. The API lists only how many overlap with it.
	EarlierSelectors map[string][]string
	// AllowUnsealed skips windows that are not sealed, which are otherwise violations.
	AllowUnsealed bool
	// HasSingleFaults says that both replicas of a stream never failed together, so no span is raw for that reason.
	HasSingleFaults bool
	// SampleRate is the cluster's share of sampled traces. The default is 0.03.
	SampleRate float64
	// ChangedSampleRates are the other values that the cluster's setting has had. Any trace may have any of them.
	ChangedSampleRates []float64
	// Hold is the time within which an error keeps its whole trace, by promise P2. The default is 30 s.
	Hold time.Duration
	// TraceMemory is the cluster's trace_memory. The default is 15 minutes.
	TraceMemory time.Duration
	// ClockTolerance bounds the difference between the clock of Attempt and the cluster's wall clocks.
	// It weakens only the checks of as_of and of settled results.
	ClockTolerance time.Duration
	// VisitRow, if not nil, receives each sealed row beside the reference's, for display. It is called on
	// the goroutine of Check, for rows that both have and that no span in doubt affects.
	VisitRow func(actual, expected api.Result)
}

func (options Options) applyDefaults() Options {
	options.Concurrency = cmp.Or(options.Concurrency, runtime.GOMAXPROCS(0))
	options.TraceFraction = cmp.Or(options.TraceFraction, 1)
	options.SampleRate = cmp.Or(options.SampleRate, 0.03)
	options.Hold = cmp.Or(options.Hold, 30*time.Second)
	options.TraceMemory = cmp.Or(options.TraceMemory, 15*time.Minute)
	return options
}

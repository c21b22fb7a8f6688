package workload

import (
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"
)

// Config holds every parameter of the workload. The defaults are the headline workload.
type Config struct {
	Seed     uint64        `default:"1" help:"Seed of the traffic and the rules." json:"seed"`
	Rate     int           `default:"10000" help:"Unique spans per second, over all shards." json:"rate"`
	Duration time.Duration `default:"60s" help:"Length of the traffic." json:"duration_nanos"`

	Capture string `type:"path" placeholder:"FILE" help:"Multiply the traces of an OTLP file over the hosts, in place of the span and trace model. The rules are then for the OpenTelemetry Demo." json:"capture,omitempty"`

	SpanBytes          int `default:"550" help:"Mean encoded size of a span without a stack trace. Spans are padded up to it." json:"span_bytes"`
	SpanAttributes     int `default:"12" help:"Attributes per span." json:"span_attributes"`
	ResourceAttributes int `default:"15" help:"Attributes per resource." json:"resource_attributes"`
	UniqueTextBytes    int `default:"0" help:"Size of a further attribute whose text differs in every span, like a prompt. It counts in --span-bytes." json:"unique_text_bytes,omitempty"`
	StackTraceBytes    int `default:"2048" help:"Size of the stack trace on each error span." json:"stack_trace_bytes"`

	TraceMedianSpans float64       `default:"8" help:"Median number of spans in a trace." json:"trace_median_spans"`
	TraceMeanSpans   float64       `default:"25" help:"Mean number of spans in a trace." json:"trace_mean_spans"`
	LargeTraceSpans  int           `default:"0" help:"Start the traffic with one error trace of this many spans." json:"large_trace_spans"`
	QueueHopShare    float64       `default:"0" help:"Share of traces that a queue consumer continues later." json:"queue_hop_share"`
	QueueHopDelay    time.Duration `default:"2m" help:"Delay before a queue consumer continues a trace." json:"queue_hop_delay_nanos"`
	ErrorTraceShare  float64       `default:"0.1" help:"Share of traces with an error span." json:"error_trace_share"`
	ErrorTraceScale  float64       `default:"2.6" help:"Size of an error trace relative to a healthy trace." json:"error_trace_scale"`
	ErrorDelay       time.Duration `default:"0s" help:"Delay of each request that has an error span." json:"error_delay_nanos"`

	Services         int           `default:"600" help:"Number of services." json:"services"`
	Routes           int           `default:"40" help:"Routes per service." json:"routes"`
	Customers        int           `default:"100000" help:"Number of customers." json:"customers"`
	ZipfExponent     float64       `default:"1" help:"Exponent of the distributions of services, routes and customers; 0 is uniform." json:"zipf_exponent"`
	HostRate         int           `default:"50" help:"Spans per second from one host." json:"host_rate"`
	TopServiceShare  float64       `default:"0" help:"Share of all spans from the largest service; 0 leaves it to the Zipf distribution." json:"top_service_share"`
	SkewedClockShare float64       `default:"0" help:"Share of hosts with a wrong clock." json:"skewed_clock_share"`
	ClockSkew        time.Duration `default:"5m" help:"Largest offset of a wrong clock, in either direction." json:"clock_skew_nanos"`

	BatchSpans     int     `default:"50" help:"Mean number of spans in a request." json:"batch_spans"`
	GRPCShare      float64 `default:"0.667" help:"Share of protobuf requests that use gRPC instead of HTTP." json:"grpc_share" name:"grpc-share"`
	GzipShare      float64 `default:"0.3" help:"Share of requests compressed with gzip." json:"gzip_share"`
	JSONShare      float64 `default:"0" help:"Share of requests sent as OTLP/JSON over HTTP." json:"json_share" name:"json-share"`
	DuplicateShare float64 `default:"0" help:"Share of spans sent twice, in re-batched requests to other collectors." json:"duplicate_share"`

	RuleCount           int     `default:"1400" help:"Number of rules, keep rules included." json:"rule_count"`
	Teams               int     `default:"250" help:"Number of teams that own the rules." json:"teams"`
	MultiServiceShare   float64 `default:"0.15" help:"Share of rules that match several services." json:"multi_service_rule_share" name:"multi-service-rule-share"`
	GlobalRuleShare     float64 `default:"0.1" help:"Share of rules with no resource condition." json:"global_rule_share"`
	DistributionShare   float64 `default:"0.333" help:"Share of rules that are quantiles or histograms." json:"distribution_rule_share" name:"distribution-rule-share"`
	ComputedLabelShare  float64 `default:"0" help:"Share of rules whose labels are expressions." json:"computed_label_share,omitempty"`
	MatchesPerSpan      float64 `default:"7" help:"Target for the mean number of rules that match a span." json:"matches_per_span"`
	LongIntervalWindows int     `default:"2" help:"Interval of every 20th team's rules, in windows." json:"long_interval_windows"`
	HighCardinalityRule bool    `help:"Add a rule that groups all spans by customer, service and span name." json:"high_cardinality_rule"`
}

// NewDefaultConfig returns the headline workload, as given by the default tags of Config.
func NewDefaultConfig() Config {
	var config Config
	if err := kong.ApplyDefaults(&config); err != nil {
		panic(fmt.Sprintf("invalid default tag in workload.Config: %v", err))
	}
	return config
}

// CheckRanges reports every parameter that is outside its valid range.
func (config *Config) CheckRanges() error {
	const maxDuration = 365 * 24 * time.Hour
	if config.Capture != "" && (config.HighCardinalityRule || config.LargeTraceSpans > 0) {
		return errors.New("--capture excludes --high-cardinality-rule and --large-trace-spans")
	}
	return errors.Join(
		checkRange("rate", config.Rate, 1, 100_000_000),
		checkRange("duration", config.Duration, time.Millisecond, maxDuration),
		checkRange("span-bytes", config.SpanBytes, 0, 1<<20),
		checkRange("span-attributes", config.SpanAttributes, 0, maxSpanAttributes),
		checkRange("resource-attributes", config.ResourceAttributes, 1, 128),
		checkRange("unique-text-bytes", config.UniqueTextBytes, 0, 1<<20),
		checkRange("stack-trace-bytes", config.StackTraceBytes, 0, 1<<20),
		checkRange("trace-median-spans", config.TraceMedianSpans, 1, maxBlockSpans),
		checkRange("trace-mean-spans", config.TraceMeanSpans, config.TraceMedianSpans, maxBlockSpans),
		checkRange("large-trace-spans", config.LargeTraceSpans, 0, 1_000_000_000),
		checkRange("queue-hop-share", config.QueueHopShare, 0, 0.4),
		checkRange("queue-hop-delay", config.QueueHopDelay, 0, maxDuration),
		checkRange("error-trace-share", config.ErrorTraceShare, 0, 1),
		checkRange("error-trace-scale", config.ErrorTraceScale, 0.01, 100),
		checkRange("error-delay", config.ErrorDelay, 0, time.Hour),
		checkRange("services", config.Services, 1, 100_000),
		checkRange("routes", config.Routes, 1, operationCount),
		checkRange("customers", config.Customers, 1, 1_000_000_000),
		checkRange("zipf-exponent", config.ZipfExponent, 0, 4),
		checkRange("host-rate", config.HostRate, max(1, config.Rate/maxHostCount), 100_000_000),
		checkRange("top-service-share", config.TopServiceShare, 0, 0.999),
		checkRange("skewed-clock-share", config.SkewedClockShare, 0, 1),
		checkRange("clock-skew", config.ClockSkew, 0, maxDuration),
		checkRange("batch-spans", config.BatchSpans, 1, 100_000),
		checkRange("grpc-share", config.GRPCShare, 0, 1),
		checkRange("gzip-share", config.GzipShare, 0, 1),
		checkRange("json-share", config.JSONShare, 0, 1),
		checkRange("duplicate-share", config.DuplicateShare, 0, 1),
		checkRange("rule-count", config.RuleCount, 1, 1_000_000),
		checkRange("teams", config.Teams, 1, 100_000),
		checkRange("multi-service-rule-share", config.MultiServiceShare, 0, 1),
		checkRange("global-rule-share", config.GlobalRuleShare, 0, 1-config.MultiServiceShare),
		checkRange("distribution-rule-share", config.DistributionShare, 0, 1),
		checkRange("computed-label-share", config.ComputedLabelShare, 0, 1),
		checkRange("matches-per-span", config.MatchesPerSpan, 0, 1_000_000),
		checkRange("long-interval-windows", config.LongIntervalWindows, 1, 60),
	)
}

func checkRange[Number int | float64 | time.Duration](flag string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected a value from %v to %v", flag, value, minimum, maximum)
}

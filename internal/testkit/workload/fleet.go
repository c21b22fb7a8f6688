package workload

import (
	"fmt"
	"math"
	"time"
)

const (
	// maxBlockSpans bounds the spans of a block, unless one request is larger, and therefore of an ordinary trace.
	maxBlockSpans = 20_000
	// maxExportSeconds is the interval after which an SDK sends a batch that is not full. A request with
	// more spans than one host produces in that time combines several hosts' batches, as a gateway does.
	maxExportSeconds = 5
)

// Fleet generates the traffic of one Config. It is immutable and safe for concurrent use.
type Fleet struct {
	config  Config
	start   time.Time
	hosts   topology
	encoder *spanEncoder
	capture *capture // Nil without Config.Capture.

	batchesPerRequest int
	requestsPerBlock  int
	spansPerBlock     int
	// The spans of a block end within one exportPeriod of the block's start, and its requests are due in
	// the exportPeriod after that. At high rates, many blocks overlap in time.
	exportPeriod time.Duration

	healthyMedianSpans, traceSizeSigma float64 // Parameters of the log-normal trace size.
}

// NewFleet returns the fleet whose first spans end at start.
func NewFleet(config Config, start time.Time) (*Fleet, error) {
	if err := config.CheckRanges(); err != nil {
		return nil, fmt.Errorf("invalid workload: %w", err)
	}
	fleet := &Fleet{config: config, start: start, encoder: newSpanEncoder(&config)}
	if config.Capture == "" {
		fleet.hosts = buildTopology(&config, computeServiceShares(&config), encodeResource)
	} else {
		loaded, err := readCapture(config.Capture)
		if err != nil {
			return nil, fmt.Errorf("--capture: %w", err)
		}
		fleet.capture = loaded
		fleet.hosts = buildTopology(&config, loaded.computeServiceShares(&config), loaded.encodeResource)
	}

	hostSeconds := float64(config.BatchSpans) / float64(config.HostRate)
	fleet.batchesPerRequest = int(math.Ceil(hostSeconds / maxExportSeconds))
	exportSeconds := max(1, hostSeconds/float64(fleet.batchesPerRequest))
	blockSpans := min(maxBlockSpans, int(min(exportSeconds, config.Duration.Seconds())*float64(config.Rate)))
	fleet.requestsPerBlock = max(1, blockSpans/config.BatchSpans)
	fleet.spansPerBlock = fleet.requestsPerBlock * config.BatchSpans
	fleet.exportPeriod = max(time.Duration(exportSeconds*float64(time.Second)), fleet.computeBlockOffset(1))

	// Solve for the healthy traces' distribution, so that its mixture with the larger error traces has
	// the configured median and mean.
	fleet.healthyMedianSpans = config.TraceMedianSpans / math.Pow(config.ErrorTraceScale, config.ErrorTraceShare)
	healthyMeanSpans := config.TraceMeanSpans / (1 + config.ErrorTraceShare*(config.ErrorTraceScale-1))
	fleet.traceSizeSigma = math.Sqrt(max(0, 2*math.Log(healthyMeanSpans/fleet.healthyMedianSpans)))

	if fleet.capture == nil {
		fleet.encoder.setPadding(max(0, config.SpanBytes-fleet.measureSpanBytes()))
	}
	return fleet, nil
}

// measureSpanBytes returns the mean encoded size of the first block's spans, without stack traces.
func (fleet *Fleet) measureSpanBytes() int {
	block := fleet.StartAt(time.Unix(0, 0)).NewBlock()
	block.Plan(0)
	var buffer []byte
	var totalBytes int
	for _, span := range block.spans {
		span.isError = false
		buffer = fleet.encoder.appendSpan(buffer[:0], &span, block.batches[span.batchIndex].owner)
		totalBytes += len(buffer)
	}
	return totalBytes / len(block.spans)
}

// StartAt returns the same fleet with another start time, and therefore other trace IDs.
func (fleet *Fleet) StartAt(start time.Time) *Fleet {
	shifted := *fleet
	shifted.start = start
	return &shifted
}

// Config returns the fleet's parameters.
func (fleet *Fleet) Config() Config { return fleet.config }

// Start returns the inclusive lower bound of span end times, by the true clock.
func (fleet *Fleet) Start() time.Time { return fleet.start }

// ComputeEnd returns the exclusive upper bound of span end times, by the true clock.
func (fleet *Fleet) ComputeEnd() time.Time {
	return fleet.ComputeFirstDueTime(fleet.CountBlocks() - 1)
}

// CountBlocks returns the number of blocks that cover Config.Duration.
func (fleet *Fleet) CountBlocks() int {
	return int(math.Ceil(fleet.config.Duration.Seconds() * float64(fleet.config.Rate) / float64(fleet.spansPerBlock)))
}

// ComputeFirstDueTime returns the time before which no request of the block is due.
func (fleet *Fleet) ComputeFirstDueTime(blockIndex int) time.Time {
	return fleet.start.Add(fleet.computeBlockOffset(blockIndex) + fleet.exportPeriod)
}

func (fleet *Fleet) computeBlockOffset(blockIndex int) time.Duration {
	return time.Duration(float64(blockIndex*fleet.spansPerBlock) / float64(fleet.config.Rate) * float64(time.Second))
}

// CountConcurrentBlocks returns the largest number of blocks whose ranges of due times overlap.
func (fleet *Fleet) CountConcurrentBlocks() int {
	return 1 + int((fleet.exportPeriod+duplicateDelay+fleet.config.ErrorDelay)/fleet.computeBlockOffset(1))
}

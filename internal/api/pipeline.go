package api

// The states of a PipelineWorker.
const (
	WorkerDown         = "down"
	WorkerPaused       = "paused"       // Its process is not scheduled for most of the time.
	WorkerUnresponsive = "unresponsive" // It answers the coordinator, but did not report its delays in time.
	WorkerSlow         = "slow"         // The coordinator has found it slower than the others.
	WorkerDraining     = "draining"
	WorkerLive         = "live"
)

// Pipeline is the response of GET /spanfold/v1/pipeline. Its size does not depend on the number of collectors.
type Pipeline struct {
	// Steps holds those that a worker has measured, in the order of the pipeline.
	Steps []PipelineStep `json:"steps"`
	// Workers is ordered by the severity of State, and then by the longest delay.
	Workers []PipelineWorker `json:"workers"`
	// UnmeasuredWorkerCount is the number of workers whose delays are missing from Steps.
	UnmeasuredWorkerCount int `json:"unmeasured_worker_count"`
	// Collectors holds a few: those that accept no spans, and then those with the largest backlog.
	Collectors     []Node `json:"collectors"`
	CollectorCount int    `json:"collector_count"`
	AcceptingCount int    `json:"accepting_count"`
	// SpansPerSecond is that of the newest counted window. The partitions are sized for MaxSpansPerSecond.
	SpansPerSecond    int64    `json:"spans_per_second"`
	MaxSpansPerSecond int64    `json:"max_spans_per_second"`
	Storage           *Storage `json:"storage,omitempty"`
}

// PipelineStep summarizes one key of the workers' DelaySeconds.
type PipelineStep struct {
	Name          string  `json:"name"`
	MedianSeconds float64 `json:"median_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	SlowestWorker string  `json:"slowest_worker"`
}

// PipelineWorker is the speed and load of one worker.
type PipelineWorker struct {
	ID             string `json:"id"`
	Zone           string `json:"zone,omitempty"`
	State          string `json:"state"`
	PartitionCount int    `json:"partition_count"`
	// DelaySeconds holds, by step, the time from the cut of a flush until the worker's tasks had committed it.
	DelaySeconds map[string]float64 `json:"delay_seconds,omitempty"`
	// CPUPercent and PausedPercent are nil for a worker that is down, and MemoryPercent also without a known limit.
	CPUPercent    *int   `json:"cpu_percent,omitempty"`
	PausedPercent *int   `json:"paused_percent,omitempty"`
	MemoryPercent *int64 `json:"memory_percent,omitempty"`
}

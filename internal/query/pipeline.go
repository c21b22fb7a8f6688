package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	stepDelaysTimeout = 3 * time.Second
	// A worker is paused from minPausedPercent. Pauses of 97 ms in every 100 measure as 75%.
	minPausedPercent        = 60
	maxListedCollectorCount = 10
)

var (
	measuredSteps = []steptime.Step{steptime.Flush, steptime.Decide, steptime.Reduce, steptime.Merge, steptime.Store}
	// workerStates is in descending order of severity.
	workerStates = []string{api.WorkerDown, api.WorkerPaused, api.WorkerUnresponsive, api.WorkerSlow, api.WorkerDraining, api.WorkerLive}
)

func isPaused(report *state.Report) bool {
	return report != nil && report.CPU.PausedPercent >= minPausedPercent
}

// listSlowWorkerWarnings omits the workers that have a problem of their own.
func listSlowWorkerWarnings(snapshot *state.Snapshot, reports map[string]*state.Report) []string {
	ids := slices.DeleteFunc(slices.Sorted(slices.Values(snapshot.Coordinator.SlowWorkers)), func(id string) bool {
		return reports[id] == nil || isPaused(reports[id])
	})
	if len(ids) == 0 {
		return nil
	}
	return []string{api.AddRemedy("the coordinator avoids workers that are or recently were slow: "+strings.Join(ids, ", "),
		"if this lasts, check their CPU, disk and network")}
}

// GetPipeline asks every live worker for its delays. It calls no collector.
func (service *Service) GetPipeline() (api.Pipeline, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.Pipeline{}, err
	}
	reports, err := service.fetchReports(snapshot)
	if err != nil {
		return api.Pipeline{}, fmt.Errorf("the coordinator %s does not answer: %w", snapshot.Coordinator.Leader.ID, err)
	}
	var status api.Status
	addNodes(&status, snapshot, reports)
	addStorageStatus(&status, snapshot, reports)
	pipeline := api.Pipeline{
		Storage: status.Storage, SpansPerSecond: measureSpanRate(snapshot),
		MaxSpansPerSecond: min(int64(snapshot.Settings.PartitionCount)*maxPartitionRate, int64(snapshot.Settings.CountMergePartitions())*maxMergeRate),
	}
	var workerIndexes []int // status.Nodes has the order of snapshot.Nodes.
	for index, record := range snapshot.Nodes {
		if record.HasRole(state.RoleWorker) {
			workerIndexes = append(workerIndexes, index)
		}
	}
	workers := make([]api.PipelineWorker, len(workerIndexes))
	err = platform.RunParallel(service.environment.Scheduler, len(workers), len(workers), func(index int) error {
		record := snapshot.Nodes[workerIndexes[index]]
		isSlow := slices.Contains(snapshot.Coordinator.SlowWorkers, record.ID)
		workers[index] = service.measureWorker(record.FormatTarget(), status.Nodes[workerIndexes[index]], reports[record.ID], isSlow)
		return nil
	})
	addWorkers(&pipeline, workers)
	addCollectors(&pipeline, status.Nodes)
	return pipeline, err
}

// measureWorker leaves DelaySeconds nil if the worker does not report them.
func (service *Service) measureWorker(target string, node api.Node, report *state.Report, isSlow bool) api.PipelineWorker {
	worker := api.PipelineWorker{ID: node.ID, Zone: node.Zone, State: api.WorkerDown, PartitionCount: len(node.Partitions)}
	if !node.Live {
		return worker
	}
	worker.CPUPercent, worker.PausedPercent = &report.CPU.LoadPercent, &report.CPU.PausedPercent
	if report.MemoryLimitBytes > 0 {
		worker.MemoryPercent = new(100 * report.RequiredMemoryBytes / report.MemoryLimitBytes)
	}
	delays, err := transport.CallJSON[map[string]time.Duration](
		getProbeNetwork(service.environment), target, transport.MethodGetStepDelays, stepDelaysTimeout, struct{}{})
	if err == nil {
		worker.DelaySeconds = map[string]float64{}
	}
	for step, delay := range delays {
		worker.DelaySeconds[step] = delay.Round(time.Millisecond).Seconds()
	}
	switch {
	case isPaused(report):
		worker.State = api.WorkerPaused
	case err != nil:
		worker.State = api.WorkerUnresponsive
	case isSlow:
		worker.State = api.WorkerSlow
	case node.Draining:
		worker.State = api.WorkerDraining
	default:
		worker.State = api.WorkerLive
	}
	return worker
}

func findLongestDelay(worker api.PipelineWorker) float64 {
	return slices.Max(slices.AppendSeq([]float64{0}, maps.Values(worker.DelaySeconds)))
}

func addWorkers(pipeline *api.Pipeline, workers []api.PipelineWorker) {
	slices.SortStableFunc(workers, func(left, right api.PipelineWorker) int {
		return cmp.Or(slices.Index(workerStates, left.State)-slices.Index(workerStates, right.State),
			cmp.Compare(findLongestDelay(right), findLongestDelay(left)))
	})
	pipeline.Workers, pipeline.Steps = workers, []api.PipelineStep{}
	pipeline.UnmeasuredWorkerCount = countMatches(workers, func(worker api.PipelineWorker) bool { return worker.DelaySeconds == nil })
	for _, name := range measuredSteps {
		step := api.PipelineStep{Name: string(name)}
		var delays []float64
		for _, worker := range workers {
			if delay, isMeasured := worker.DelaySeconds[step.Name]; isMeasured {
				if delays = append(delays, delay); delay >= step.MaxSeconds {
					step.MaxSeconds, step.SlowestWorker = delay, worker.ID
				}
			}
		}
		if slices.Sort(delays); len(delays) > 0 {
			step.MedianSeconds = delays[(len(delays)-1)/2]
			pipeline.Steps = append(pipeline.Steps, step)
		}
	}
}

func addCollectors(pipeline *api.Pipeline, nodes []api.Node) {
	var accepting, others []api.Node
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(left, right api.Node) int {
		return cmp.Compare(right.BacklogBytes, left.BacklogBytes)
	}) {
		if node.Accepting {
			accepting = append(accepting, node)
		} else if slices.Contains(node.Roles, state.RoleCollector) {
			others = append(others, node)
		}
	}
	pipeline.CollectorCount, pipeline.AcceptingCount = len(accepting)+len(others), len(accepting)
	pipeline.Collectors = append([]api.Node{}, slices.Concat(others, accepting)[:min(pipeline.CollectorCount, maxListedCollectorCount)]...)
}

package query

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

func TestPipelineOfLargeClusterListsSlowestNodesFirst(t *testing.T) {
	workers, collectors := make([]api.PipelineWorker, 120), make([]api.Node, 3000)
	for index := range workers {
		delays := map[string]float64{"decide": float64(index), "store": 1}
		workers[index] = api.PipelineWorker{ID: fmt.Sprint("worker-", index), State: api.WorkerLive, DelaySeconds: delays}
	}
	workers[0].State, workers[0].DelaySeconds, workers[1].State = api.WorkerDown, nil, api.WorkerPaused
	for index := range collectors {
		collectors[index] = api.Node{ID: fmt.Sprint(index), Roles: []string{state.RoleCollector}, Accepting: index != 7, BacklogBytes: int64(index)}
	}
	var pipeline api.Pipeline
	addWorkers(&pipeline, workers)
	addCollectors(&pipeline, append(collectors, api.Node{ID: "query", Roles: []string{state.RoleWorker}}))

	expectedStep := api.PipelineStep{Name: "decide", MedianSeconds: 60, MaxSeconds: 119, SlowestWorker: "worker-119"}
	if len(pipeline.Steps) != 2 || pipeline.Steps[0] != expectedStep || pipeline.UnmeasuredWorkerCount != 1 {
		t.Errorf("steps=%+v unmeasured=%d, expected %+v, store and 1", pipeline.Steps, pipeline.UnmeasuredWorkerCount, expectedStep)
	}
	actualIDs := []string{pipeline.Workers[0].ID, pipeline.Workers[1].ID, pipeline.Workers[2].ID, pipeline.Collectors[0].ID, pipeline.Collectors[1].ID}
	if expected := []string{"worker-0", "worker-1", "worker-119", "7", "2999"}; !slices.Equal(actualIDs, expected) {
		t.Errorf("the first workers and collectors are %q, expected %q", actualIDs, expected)
	}
	encoded, err := json.Marshal(pipeline)
	if err != nil || len(encoded) > 32<<10 || pipeline.CollectorCount != 3000 || pipeline.AcceptingCount != 2999 {
		t.Errorf("%d bytes, %d of %d collectors accept, error %v; expected at most 32 KiB, and 2999 of 3000",
			len(encoded), pipeline.AcceptingCount, pipeline.CollectorCount, err)
	}
}

func TestPausedWorkerIsNotAlsoReportedAsSlow(t *testing.T) {
	snapshot := &state.Snapshot{}
	snapshot.Coordinator.SlowWorkers = []string{"paused", "worker-1", "down"}
	reports := map[string]*state.Report{"paused": {CPU: platform.CPUSample{PausedPercent: 97}}, "worker-1": {}}
	if actual := listSlowWorkerWarnings(snapshot, reports); len(actual) != 1 || !strings.Contains(actual[0], "slow: worker-1. ") {
		t.Errorf("the warnings are %q, expected one about worker-1 alone", actual)
	}
}

func TestPausedWorkerIsAProblem(t *testing.T) {
	for pausedPercent, expectedCount := range map[int]int{30: 0, 97: 1} {
		snapshot := &state.Snapshot{Nodes: []*state.Node{{Roles: []string{state.RoleWorker}}}}
		snapshot.Nodes[0].ID = "worker-0"
		var status api.Status
		addNodes(&status, snapshot, map[string]*state.Report{"worker-0": {CPU: platform.CPUSample{PausedPercent: pausedPercent}}})
		if actual := strings.Count(fmt.Sprint(status.Problems), "worker-0: is paused"); actual != expectedCount {
			t.Errorf("paused for %d%%: the problems are %q, expected %d about the pause", pausedPercent, status.Problems, expectedCount)
		}
	}
}

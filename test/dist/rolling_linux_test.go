//go:build longtests

package dist

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	traceCount = 60
	podTimeout = 5 * time.Minute
)

func (pod *pod) isWorker() bool { return pod.group != "spanfold-collector" }

// waitForExit kills a process that still runs after podTimeout.
func (pod *pod) waitForExit() error {
	process := pod.command.Process
	defer time.AfterFunc(podTimeout, func() { _ = process.Kill() }).Stop()
	return pod.command.Wait()
}

// rollout restarts pods as the StatefulSet controller does, without minReadySeconds, and searches as the API service routes.
type rollout struct {
	*podCluster
	// routing is held during a search, so a pod gets SIGTERM only after its searches, as with the preStop hook.
	routing  sync.Mutex
	excluded map[*pod]bool
	// downCount is the number of workers whose process has exited and not been started again.
	downCount atomic.Int64
	// changeDisk, unless nil, runs while a pod is down.
	changeDisk func(*pod) error
}

func (rollout *rollout) searchTraces(pod *pod) error {
	body, err := sendRequest(rollout.client, http.MethodGet, pod.apiURL+"/tempo/api/search?limit=100&q=%7Bstatus%3Derror%7D", rollout.token, "", http.StatusOK)
	var response api.SearchResponse
	if err == nil && (json.Unmarshal(body, &response) != nil || len(response.Traces) != traceCount) {
		return fmt.Errorf("%s found %d traces with %+v, expected %d", pod.name, len(response.Traces), response.Metrics, traceCount)
	}
	return err
}

func startRollout(t *testing.T, helmArguments ...string) *rollout {
	rollout := &rollout{podCluster: startPods(t, append(helmArguments, "--set=extraArgs={--flush-interval=2s}")...), excluded: map[*pod]bool{}}
	var spans []string
	for index, now := 1, time.Now().UnixNano(); index <= traceCount; index++ {
		spans = append(spans, fmt.Sprintf(`{"traceId": "%032x", "spanId": "%016x", "name": "request", "startTimeUnixNano": "%d", "endTimeUnixNano": "%[3]d", "status": {"code": 2}}`, index, index, now))
	}
	waitUntil(t, func() error {
		_, err := sendRequest(rollout.client, http.MethodPost, rollout.pods[0].otlpURL+"/v1/traces", rollout.token,
			`{"resourceSpans": [{"scopeSpans": [{"spans": [`+strings.Join(spans, ",")+`]}]}]}`, http.StatusOK)
		return err
	})
	for _, pod := range rollout.pods {
		if pod.isWorker() {
			waitUntil(t, func() error { return rollout.searchTraces(pod) })
		}
	}
	return rollout
}

func (rollout *rollout) setExcluded(pod *pod, isExcluded bool) {
	rollout.routing.Lock()
	defer rollout.routing.Unlock()
	rollout.excluded[pod] = isExcluded
}

func (rollout *rollout) restartPod(t *testing.T, pod *pod) error {
	rollout.setExcluded(pod, true)
	if err := errors.Join(pod.command.Process.Signal(syscall.SIGTERM), pod.waitForExit()); err != nil {
		return fmt.Errorf("stop %s: %w", pod.name, err)
	}
	if pod.isWorker() {
		defer rollout.downCount.Add(-1)
		if downCount := rollout.downCount.Add(1); downCount > 1 {
			t.Errorf("%d workers are down with %s, expected 1", downCount, pod.name)
		}
	}
	time.Sleep(2 * time.Second) // The scheduling of a pod.
	if rollout.changeDisk != nil {
		if err := rollout.changeDisk(pod); err != nil {
			return err
		}
	}
	return rollout.startPod(t, pod)
}

func (rollout *rollout) waitForReadiness(pod *pod) error {
	for deadline := time.Now().Add(podTimeout); ; time.Sleep(100 * time.Millisecond) {
		err := rollout.checkStatusCode(pod.readinessURL, http.StatusOK)
		if err == nil {
			rollout.setExcluded(pod, false)
			return nil
		}
		if time.Now().After(deadline) {
			return err
		}
	}
}

// restartGroups restarts all groups at once, and expects every search meanwhile to find all traces.
func (rollout *rollout) restartGroups(t *testing.T, groups ...string) {
	var controllers errgroup.Group
	for _, group := range groups {
		controllers.Go(func() error {
			for _, pod := range slices.Backward(rollout.pods) {
				if pod.group != "spanfold-"+group {
					continue
				}
				if err := rollout.restartPod(t, pod); err != nil {
					return err
				}
				if err := rollout.waitForReadiness(pod); err != nil {
					return err
				}
			}
			return nil
		})
	}
	finished := make(chan error, 1)
	go func() { finished <- controllers.Wait() }()
	searchCount, failureCount := 0, 0
	for index := 0; len(finished) == 0; index++ {
		rollout.routing.Lock()
		if pod := rollout.pods[index%len(rollout.pods)]; pod.isWorker() && !rollout.excluded[pod] {
			searchCount++
			if err := rollout.searchTraces(pod); err != nil {
				failureCount++
				t.Error(err)
			}
		}
		rollout.routing.Unlock()
		time.Sleep(50 * time.Millisecond)
	}
	requireNoError(t, <-finished)
	t.Logf("%d of %d searches failed", failureCount, searchCount)
}

// Without the restart lock, only readiness keeps the next pod running until this one has restored its blocks.
func TestReadinessOrdersRestartsOfOneGroup(t *testing.T) {
	t.Parallel()
	rollout := startRollout(t, "--set=restartLockTimeoutSeconds=0")
	rollout.changeDisk = func(pod *pod) error {
		paths, err := filepath.Glob(filepath.Join(pod.directory, "node/objects/blocks*"))
		t.Logf("deleting %d blocks of %s", len(paths), pod.name)
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		return err
	}
	rollout.restartGroups(t, "core")
}

func TestInterruptEndsWaitForRestartLock(t *testing.T) {
	t.Parallel()
	cluster := startPods(t)
	stopped, waiting := cluster.pods[2], cluster.pods[1]
	requireNoError(t, errors.Join(stopped.command.Process.Signal(syscall.SIGTERM), stopped.waitForExit()))
	requireNoError(t, waiting.command.Process.Signal(syscall.SIGTERM))
	// Only a signal during the wait ends it, and the start of the wait is asynchronous.
	go func() {
		for waiting.command.Process.Signal(syscall.SIGINT) == nil {
			time.Sleep(10 * time.Second)
		}
	}()
	requireNoError(t, waiting.waitForExit())
}

func TestRestartLockOrdersRestartsOfSeveralGroups(t *testing.T) {
	t.Parallel()
	rollout := startRollout(t, "--set=groups.worker.replicas=2,groups.collector.replicas=1")
	rollout.restartGroups(t, "core", "worker", "collector")

	// An uninstallation must not wait for the lock's timeout.
	for _, pod := range rollout.pods {
		requireNoError(t, pod.command.Process.Signal(syscall.SIGTERM))
	}
	for _, pod := range rollout.pods {
		requireNoError(t, pod.waitForExit())
	}
}

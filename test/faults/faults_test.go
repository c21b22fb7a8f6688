package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

const (
	shortSchedule  = "pause,empty_disk+partition_one_way+clock_step,quorum_kill,kill_all"
	episodeCount   = 13
	resultFileName = "result.json"
)

var (
	executablePath        = flag.String("executable", "", "spanfold executable built with -tags failpoints; by default the test builds it")
	outputDirectory       = flag.String("output-directory", "", "directory of each seed's logs, and of its data if it fails; by default a temporary one")
	firstSeed             = flag.Int("first-seed", 1, "seed of the first cluster")
	seedCount             = flag.Int("seed-count", 1, "number of clusters; -test.parallel of them run at once")
	schedule              = flag.String("schedule", shortSchedule, `"seeded", or comma-separated episodes, each of fault types joined by "+"`)
	spanRate              = flag.Int("rate", 500, "spans per second sent to each cluster")
	initialPartitionCount = flag.Int("partitions", 0, "initial partition count; 0 selects the nodes' default")
	checksSpeed           = flag.Bool("check-speed", false, "enforce the limits on sealing gaps and ingest delays with the default schedule, as with any other")
	isChild               = flag.Bool("child", false, "internal: this process runs the cluster of -first-seed")
	isInNamespace         = flag.Bool("in-namespace", false, "internal: this process has its own network namespace")
)

// TestPromisesHoldUnderFaults runs this executable again for each seed, in its own network namespace.
func TestPromisesHoldUnderFaults(t *testing.T) {
	if *isChild {
		runSchedule(t, *firstSeed)
		return
	}
	if testing.Short() {
		t.Skip("-short skips the fault schedule")
	}
	prefix := namespaceCommand
	if err := runCommand(t.Context(), append(slices.Clip(prefix), "ip", "netns", "add", "probe")...); err != nil {
		if *schedule != shortSchedule {
			t.Fatalf("partitions need root, unshare and iproute2: %v", err)
		}
		fmt.Printf("Leaving out the partitions, which need root, unshare and iproute2: %v\n", err)
		prefix = nil
	}
	if *executablePath == "" {
		*executablePath = clustertest.BuildBinary(t, "failpoints")
	}
	directory := cmp.Or(*outputDirectory, t.TempDir())
	var mutex sync.Mutex
	var results []runResult
	t.Cleanup(func() { requireNoError(t, writeSummary(os.Stdout, results)) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			result := runChild(t, prefix, seed, filepath.Join(directory, fmt.Sprint("seed-", seed)))
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result)
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runChild(t *testing.T, prefix []string, seed int, directory string) (result runResult) {
	self, err := os.Executable()
	requireNoError(t, errors.Join(err, os.RemoveAll(directory), os.MkdirAll(directory, 0o700)))
	log, err := os.Create(filepath.Join(directory, "test.log"))
	requireNoError(t, err)
	command := newChildCommand(t.Context(), append(slices.Clip(prefix),
		self, "-test.run=^TestPromisesHoldUnderFaults$", "-test.v", "-child", fmt.Sprint("-in-namespace=", prefix != nil), fmt.Sprint("-first-seed=", seed),
		"-executable="+*executablePath, "-output-directory="+directory, "-schedule="+*schedule, fmt.Sprint("-rate=", *spanRate), fmt.Sprint("-interfaces=", *checksInterfaces),
		fmt.Sprint("-check-speed=", *checksSpeed), fmt.Sprint("-trace-rules=", *hasTraceRules), fmt.Sprint("-partitions=", *initialPartitionCount)), log)
	command.Env = append(os.Environ(), "NO_PROXY=*") // The nodes' addresses are local.
	if err := errors.Join(command.Run(), log.Close()); err != nil {
		output, readErr := os.ReadFile(log.Name())
		t.Errorf("%v\n%s", errors.Join(err, readErr), output)
	} else {
		requireNoError(t, os.RemoveAll(filepath.Join(directory, "data")))
	}
	encoded, err := os.ReadFile(filepath.Join(directory, resultFileName))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &result))
	return result
}

func parseSchedule(t *testing.T, text string) (plan [][]*faultType) {
	knownTypes := slices.Concat(faultTypes, settingsTypes)
	for episodeText := range strings.SplitSeq(text, ",") {
		var types []*faultType
		for name := range strings.SplitSeq(episodeText, "+") {
			index := slices.IndexFunc(knownTypes, func(other *faultType) bool { return other.name == name })
			if index < 0 {
				t.Fatalf("-schedule has the unknown fault type %q", name)
			}
			if *isInNamespace || !knownTypes[index].needsNamespace {
				types = append(types, knownTypes[index])
			}
		}
		plan = append(plan, types)
	}
	return plan
}

func runSchedule(t *testing.T, seed int) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	plan := planEpisodes(random, seed, episodeCount)
	if *schedule != "seeded" {
		plan = parseSchedule(t, *schedule)
	}
	interfaces := interfaceRecord{variant: selectVariant(seed)}
	cluster := startCluster(t, 0, layouts[seed%len(layouts)], interfaces.listNodeFlags(), interfaces.startReceivers(t))
	cluster.logEvent("variant: %+v", interfaces.variant)
	sealing := startSealingMonitor(cluster)
	traffic := startTraffic(cluster, seed)
	waitUntilSteady(cluster, sealing, traffic.fleet.Start())
	steadyUsage := cluster.measureResources()
	stopReading, checkInterfaces := interfaces.startReading(traffic)

	stopOperations := interfaces.startOperations(cluster)
	var episodes []*episode
	for _, types := range plan {
		episodes = append(episodes, cluster.runEpisode(random, types, sealing))
		if hasSplit(types) { // Each partition has its own tasks, keys and files.
			stopReading()
			waitUntilSteady(cluster, sealing, time.Now())
			earlierUsage := steadyUsage
			steadyUsage = cluster.measureResources()
			cluster.logEvent("resources before the split: %v\nand after it: %v", earlierUsage, steadyUsage)
			stopReading, checkInterfaces = interfaces.startReading(traffic)
		}
	}
	for index := uint64(1); index <= maxBackupEpisodeCount && interfaces.backup.needsEpisode(traffic.fleet.Start()); index++ {
		episodes = append(episodes, cluster.runEpisode(rand.New(rand.NewPCG(uint64(seed), index)), parseSchedule(t, "pause")[0], sealing))
	}
	stopOperations()
	traffic.finishSending()

	client := cluster.listNodes(roleQuery)[0].client
	sealContext, cancel := context.WithTimeout(cluster.ctx, lateness+operationTimeout)
	defer cancel()
	cluster.requireNoError(traffic.history.WaitUntilSealed(sealContext, client))
	result := runResult{Episodes: checkAvailability(t, episodes, sealing, traffic)}
	// Neither measurement includes reads, whose connections grow with the blocks, also without faults (journal/bug-open-files-after-faults.md).
	stopReading()
	cluster.checkResources(steadyUsage)
	verified := &recordingClient{Client: client, traces: map[string]api.Trace{}}
	report, err := verify.Check(cluster.ctx, traffic.history, verified)
	cluster.requireNoError(err)
	cluster.logEvent("%d observations; %s", traffic.observationCount, report)
	if traffic.observationCount == 0 || report.RowCount == 0 || report.CoveredErrorTraceCount == 0 {
		t.Error("expected observations, sealed rows and error traces to check")
	}
	result.AcknowledgedSpanCount, result.ViolationCount = report.AcknowledgedSpanCount, report.ViolationCount
	encoded, err := json.Marshal(result)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(*outputDirectory, resultFileName), encoded, 0o600), report.Err()))
	checkInterfaces(verified, func(schedule string) {
		for _, types := range parseSchedule(t, schedule) {
			cluster.runEpisode(random, types, sealing)
		}
	})
}

// waitUntilSteady returns when the spans sent at start have passed the hold and every step. A window settles
// before its spans' hold ends.
func waitUntilSteady(cluster *cluster, sealing *sealingMonitor, start time.Time) {
	cluster.requireNoError(cluster.waitUntil(operationTimeout, func() error {
		if status, _ := sealing.getProgress(); status.SettledBefore <= start.Unix()+status.HoldSeconds {
			return fmt.Errorf("no span has passed the hold: %+v", status)
		}
		return nil
	}))
}

// enforcesSpeedLimits is false only for the default suite, which must pass on a machine of any speed.
func enforcesSpeedLimits() bool { return *checksSpeed || *schedule != shortSchedule }

// reportSlowness reports an exceeded limit that depends on the machine's speed.
func reportSlowness(t *testing.T, format string, arguments ...any) {
	t.Helper()
	t.Logf(format, arguments...)
	if enforcesSpeedLimits() {
		t.Fail()
	}
}

func checkAvailability(t *testing.T, episodes []*episode, sealing *sealingMonitor, traffic *traffic) (results []episodeResult) {
	gaps, slowestAttempts := sealing.measureGaps(episodes), traffic.findSlowestAttempts(episodes)
	for index, episode := range episodes {
		result := episodeResult{SealingGap: gaps[index], IngestDelay: computeDelay(slowestAttempts[index]), RecoveryDelay: episode.recovered.Sub(episode.end)}
		for _, fault := range episode.faults {
			result.FaultNames = append(result.FaultNames, fault.name)
		}
		description := fmt.Sprintf("%v at %s", episode.faults, episode.start.Format(time.TimeOnly))
		if result.SealingGap > maxSealingGap {
			reportSlowness(t, "%s: no window sealed for %s, expected at most %s", description, result.SealingGap, maxSealingGap)
		}
		if result.IngestDelay > maxIngestDelay {
			reportSlowness(t, "%s: a request took %s, expected at most %s: %+v", description, result.IngestDelay, maxIngestDelay, traffic.listRetries(slowestAttempts[index]))
		}
		results = append(results, result)
	}
	return results
}

package stream

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/node/tuning"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	ringVariable    = "SPANFOLD_BENCHMARK_RING_NODE"
	ringNodeCount   = 3
	ringInterval    = 50 * time.Millisecond
	ringRecordBytes = 20_000
	ringWarmUp      = 15 * time.Second
)

// ringOptions configures one process of BenchmarkCommitCycle.
type ringOptions struct {
	UsesTLS bool
	// ClockSkew is the offset between two successive nodes' cycles, and SyncDelay is added to each fdatasync.
	ClockSkew, SyncDelay   time.Duration
	Index, CycleCount      int
	Directory, PeerAddress string
	Start                  time.Time
}

// BenchmarkCommitCycle runs a ring of processes that each append one record per cycle, as collectors do at
// 3,333 spans/s. Its metrics are per node and cycle. Run it with -benchtime=400x.
func BenchmarkCommitCycle(b *testing.B) {
	for name, options := range map[string]ringOptions{
		"aligned": {}, "tls": {UsesTLS: true}, "unaligned": {ClockSkew: ringInterval / ringNodeCount},
		"slow_disk": {SyncDelay: 5 * time.Millisecond},
	} {
		b.Run(name, func(b *testing.B) {
			if b.N > 1 { // The testing package begins with one iteration, which would only add a warm-up.
				options.CycleCount, options.Start = b.N, time.Now().Add(ringWarmUp)
				runRing(b, options)
			}
		})
	}
}

func runRing(b *testing.B, options ringOptions) {
	var listeners [ringNodeCount]*net.TCPListener
	for index := range listeners {
		listeners[index] = mustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer listeners[index].Close()
	}
	var processes errgroup.Group
	var results [ringNodeCount]map[string]float64
	for index, listener := range listeners {
		options.Index, options.Directory = index, b.TempDir()
		options.PeerAddress = listeners[(index+1)%ringNodeCount].Addr().String()
		command := exec.CommandContext(b.Context(), os.Args[0])
		command.Env = append(os.Environ(), "GOMAXPROCS=1", ringVariable+"="+string(mustSucceed(json.Marshal(options))))
		command.ExtraFiles, command.Stderr = []*os.File{mustSucceed(listener.File())}, os.Stderr
		processes.Go(func() error { return json.Unmarshal(mustSucceed(command.Output()), &results[index]) })
	}
	if err := processes.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	for unit := range results[0] {
		var sum float64
		for _, result := range results {
			sum += result[unit]
		}
		b.ReportMetric(sum/ringNodeCount, unit)
	}
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMain(m *testing.M) {
	encoded := os.Getenv(ringVariable)
	if encoded == "" {
		os.Exit(m.Run())
	}
	var options ringOptions
	mustSucceed(0, tuning.SetTimerSlack())
	mustSucceed(0, json.Unmarshal([]byte(encoded), &options))
	fmt.Printf("%s", mustSucceed(json.Marshal(runRingNode(options))))
	time.Sleep(time.Second) // The predecessor may still append.
}

func startRingNode(options ringOptions, beforeSync func() error) *Appender {
	var config *tls.Config
	if options.UsesTLS {
		server := httptest.NewTLSServer(nil) // Its certificate is the same in every process.
		config = server.Client().Transport.(*http.Transport).TLSClientConfig
		config.Certificates = server.TLS.Certificates
		server.Close()
	}
	network := transport.NewTCP(config)
	network.GetClusterID = func() clusterid.ID { return 1 }
	environment := newEnvironment(platform.NewSystemScheduler(), network)
	disk := hookedDisk{Disk: mustSucceed(platform.OpenDirectory(options.Directory)), beforeSync: beforeSync}
	appender := NewAppender(mustSucceed(OpenStore(environment, disk, nil)), func() {})
	go func() { mustSucceed(0, network.Serve(mustSucceed(net.FileListener(os.NewFile(3, "listener"))))) }()
	addStream(appender, state.StreamID(options.Index+1), options.PeerAddress)
	return appender
}

func runRingNode(options ringOptions) map[string]float64 {
	var syncCount atomic.Int64
	var isWarm atomic.Bool
	appender := startRingNode(options, func() error {
		syncCount.Add(1)
		if isWarm.Load() && options.SyncDelay > 0 { // Like fdatasync, select blocks the thread.
			_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(options.SyncDelay))))
		}
		return nil
	})
	reduceAll := func() {
		for _, local := range appender.store.listReplicas() {
			local.applyReduction(local.getStatus().durableEnd-1, local.getStatus().durableEnd-1, 1, 1)
		}
		mustSucceed(0, appender.store.DeleteConsumedSegments())
	}
	payload := make([]byte, ringRecordBytes)
	for range 5 * segmentBytes / 2 / ringRecordBytes { // In the steady state every segment is a reused file.
		mustSucceed(0, appender.Append(payload, 1, math.MaxInt64))
		reduceAll()
	}
	if time.Now().After(options.Start) {
		panic("the warm-up took longer than ringWarmUp")
	}
	time.Sleep(time.Until(options.Start))
	isWarm.Store(true)
	syncCount.Store(0)
	var before, after syscall.Rusage
	mustSucceed(0, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	latencies := make([]float64, options.CycleCount)
	for cycle := range latencies {
		due := options.Start.Add(time.Duration(cycle)*ringInterval + time.Duration(options.Index)*options.ClockSkew)
		time.Sleep(time.Until(due))
		mustSucceed(0, appender.Append(payload, 1, math.MaxInt64))
		latencies[cycle] = 1000 * time.Since(due).Seconds()
		if cycle%60 == 0 {
			reduceAll()
		}
	}
	mustSucceed(0, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	cycleCount := float64(options.CycleCount)
	cpuNanos := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	return map[string]float64{
		"CPU-µs":     float64(cpuNanos) / 1000 / cycleCount,
		"syncs":      float64(syncCount.Load()) / cycleCount,
		"switches":   float64(after.Nvcsw-before.Nvcsw) / cycleCount,
		"disk-bytes": 512 * float64(after.Oublock-before.Oublock) / cycleCount,
		"p50-ms":     latencies[len(latencies)/2],
		"p99-ms":     latencies[len(latencies)*99/100],
	}
}

// hookedDisk calls beforeSync at the start of each fdatasync of a file that it created. An error fails that fdatasync.
type hookedDisk struct {
	platform.Disk
	beforeSync func() error
}

func (disk hookedDisk) Create(name string) (platform.File, error) {
	file, err := disk.Disk.Create(name)
	return hookedFile{File: file, beforeSync: disk.beforeSync}, err
}

type hookedFile struct {
	platform.File
	beforeSync func() error
}

func (file hookedFile) Sync() error {
	if err := file.beforeSync(); err != nil {
		return err
	}
	return file.File.Sync()
}

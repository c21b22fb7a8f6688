package object

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// faultyDisk is a real directory with a given free space, whose reads and writes a test controls.
type faultyDisk struct {
	platform.Disk
	freeBytes    atomic.Int64
	readErr      error
	beforeCreate func()
}

func (disk *faultyDisk) MeasureFreeBytes() (int64, error) { return disk.freeBytes.Load(), nil }

func (disk *faultyDisk) Create(name string) (platform.File, error) {
	disk.beforeCreate()
	return disk.Disk.Create(name)
}

func (disk *faultyDisk) OpenReadOnly(name string) (platform.File, error) {
	if disk.readErr != nil {
		return nil, disk.readErr
	}
	return disk.Disk.OpenReadOnly(name)
}

// fixedNetwork answers every call with response.
type fixedNetwork struct {
	transport.Network
	response []byte
}

func (fixedNetwork) Handle(transport.Method, transport.Handler) {}

func (network fixedNetwork) CallCancelable(*transport.Cancellation, string, transport.Method, time.Duration, ...[]byte) ([]byte, error) {
	return network.response, nil
}

const testHeadroomBytes = 1 << 20

func openFaultyHolder(tb testing.TB, network transport.Network) (*Holder, *faultyDisk) {
	directory, err := platform.OpenDirectory(tb.TempDir())
	if err != nil {
		tb.Fatal(err)
	}
	disk := &faultyDisk{Disk: directory, beforeCreate: func() {}}
	disk.freeBytes.Store(100 * testHeadroomBytes)
	environment := &state.Environment{
		Self: state.Node{Process: state.Process{ID: "self"}}, Scheduler: platform.NewSystemScheduler(),
		Network: network, Logger: slog.New(slog.DiscardHandler),
	}
	holder, err := OpenHolder(environment, disk, testHeadroomBytes)
	if err != nil {
		tb.Fatal(err)
	}
	return holder, disk
}

func TestWritesLeaveHeadroom(t *testing.T) {
	holder, disk := openFaultyHolder(t, fixedNetwork{})
	data := make([]byte, testHeadroomBytes/4)
	segment, err := holder.LimitDirectory(disk).Create("segment")
	if err != nil {
		t.Fatal(err)
	}
	defer segment.Close()
	for freeEighths, expected := range map[int64]string{
		9: "true true true", 11: "false true true", 13: "false true true", 15: "false false false",
	} {
		disk.freeBytes.Store(freeEighths * testHeadroomBytes / 8)
		_, segmentErr := segment.WriteAt(data, 0)
		actual := fmt.Sprint(isFullError(holder.writeCopy("a", data, PriorityCompletion)),
			isFullError(holder.writeCopy("b", data, PriorityNewData)), isFullError(segmentErr))
		if actual != expected {
			t.Errorf("%d/8 of the headroom is free: the refusals are %s, expected %s", freeEighths, actual, expected)
		}
	}
}

func TestMeasurementAdmitsFewBytesForShortTime(t *testing.T) {
	for _, elapsed := range []time.Duration{0, measurementLifetime} {
		holder, disk := openFaultyHolder(t, fixedNetwork{})
		scheduler := &stoppedScheduler{Scheduler: holder.environment.Scheduler}
		holder.environment.Scheduler = scheduler
		actual, expected := 0, 1
		if elapsed == 0 {
			expected += testHeadroomBytes / allowanceDivisor / blockBytes
		}
		for range 2 * expected {
			if release, err := holder.reserveSpace(0, PriorityNewData); err == nil {
				release()
				actual++
			}
			scheduler.uptime = elapsed
			disk.freeBytes.Store(0) // Another process has filled the disk.
		}
		if actual != expected {
			t.Errorf("elapsed=%s: %d writes were admitted, expected %d", elapsed, actual, expected)
		}
	}
}

type stoppedScheduler struct {
	platform.Scheduler
	uptime time.Duration
}

func (scheduler *stoppedScheduler) Uptime() time.Duration { return scheduler.uptime }

func isFullError(err error) bool { return err != nil && strings.Contains(err.Error(), "disk is full") }

func TestConcurrentWritesShareFreeSpace(t *testing.T) {
	holder, disk := openFaultyHolder(t, fixedNetwork{})
	data := make([]byte, testHeadroomBytes/2)
	disk.freeBytes.Store(testHeadroomBytes + int64(len(data))*3/2)
	var secondErr error
	disk.beforeCreate = func() { // The first write is admitted, and has not used any space yet.
		disk.beforeCreate = func() {}
		secondErr = holder.writeCopy("second", data, PriorityCompletion)
	}
	firstErr := holder.writeCopy("first", data, PriorityCompletion)
	if isFullError(firstErr) || !isFullError(secondErr) || holder.admittedBytes.Load() != 0 {
		t.Errorf("the errors are %v and %v, and admittedBytes is %d, expected a refusal of the second write and 0",
			firstErr, secondErr, holder.admittedBytes.Load())
	}
}

func TestOnlyDamageCausesRepair(t *testing.T) {
	data := bytes.Repeat([]byte("data"), chunkBytes)
	stored := &state.Object{Name: "name", Size: int64(len(data)), Holders: []string{"self", "other"}}
	for readErr, expected := range map[error]bool{
		syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EACCES: false, syscall.ENOENT: true, syscall.EIO: true,
	} {
		holder, disk := openFaultyHolder(t, fixedNetwork{response: data})
		other := &state.Worker{Node: state.Node{Process: state.Process{ID: "other"}}}
		holder.environment.View.Update(&state.View{Workers: []*state.Worker{other}})
		maintainer := &Maintainer{client: NewClient(holder.environment, holder), remainingBytes: maxBytesPerPass}
		isRewritten := false
		disk.readErr, disk.beforeCreate = readErr, func() { isRewritten = true }
		var summary PassSummary
		err := maintainer.verifyCopies([]*state.Object{stored}, []string{stored.Name}, &summary)
		if isRewritten != expected || (!expected && (summary.IsVerified || !errors.Is(err, readErr))) {
			t.Errorf("%v: rewritten=%t verified=%t error=%v, expected rewritten=%t",
				readErr, isRewritten, summary.IsVerified, err, expected)
		}
		if actual := holder.FindRecentIOError(); (actual != nil) != errors.Is(readErr, syscall.EIO) {
			t.Errorf("%v: the recent I/O error is %v, expected one only for EIO", readErr, actual)
		}
	}
}

// BenchmarkReserveSpace measures what the space limit adds to each append to a stream.
func BenchmarkReserveSpace(b *testing.B) {
	holder, disk := openFaultyHolder(b, fixedNetwork{})
	holder.disk = disk.Disk
	for b.Loop() {
		release, err := holder.reserveSpace(1, PriorityNewData)
		if err != nil {
			b.Fatal(err)
		}
		release()
	}
}

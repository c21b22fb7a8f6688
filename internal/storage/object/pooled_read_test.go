package object

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// hookedDisk calls afterRead with the buffer of each ReadAt.
type hookedDisk struct {
	platform.Disk
	afterRead func(buffer []byte)
}

type hookedFile struct {
	platform.File
	afterRead func(buffer []byte)
}

func (disk *hookedDisk) OpenReadOnly(name string) (platform.File, error) {
	file, err := disk.Disk.OpenReadOnly(name)
	return hookedFile{file, disk.afterRead}, err
}

func (file hookedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer file.afterRead(buffer)
	return file.File.ReadAt(buffer, offset)
}

// stallingScheduler makes the wait for the first local read time out, once that read has stalled.
type stallingScheduler struct {
	platform.Scheduler
	stalled    chan struct{}
	firstEvent platform.Event
}

type expiringEvent struct {
	platform.Event
	expired chan struct{}
}

func (event expiringEvent) Wait(time.Duration) bool {
	<-event.expired
	return false
}

func (scheduler *stallingScheduler) NewEvent() platform.Event {
	event := scheduler.Scheduler.NewEvent()
	if scheduler.firstEvent != nil {
		return event
	}
	scheduler.firstEvent = event
	return expiringEvent{event, scheduler.stalled}
}

// writePatternObject returns a local object in which no two chunks are equal.
func writePatternObject(t *testing.T, holder *Holder) (*state.Object, []byte) {
	data := make([]byte, maxPooledReadBytes+3*chunkBytes+1)
	for index := range data {
		data[index] = byte(1 + index%251)
	}
	stored := &state.Object{Name: "name", Size: int64(len(data)), Holders: []string{"self"}}
	otlptest.CheckNoError(t, holder.writeCopy(stored.Name, data, PriorityCompletion))
	holder.environment.View.Update(&state.View{Workers: []*state.Worker{
		{Node: state.Node{Process: state.Process{ID: "other"}}}, {Node: holder.environment.Self},
	}})
	return stored, data
}

func TestConcurrentPooledReadsReturnTheirRanges(t *testing.T) {
	holder, _ := openFaultyHolder(t, fixedNetwork{})
	stored, data := writePatternObject(t, holder)
	client := NewClient(holder.environment, holder)
	var readers sync.WaitGroup
	for _, size := range []int{0, 1, chunkBytes, 2*chunkBytes + 1, maxPooledReadBytes, maxPooledReadBytes + 1} {
		readers.Go(func() {
			for offset := len(data) - size; offset >= 0; offset -= 1 + len(data)/100 {
				buffer := make([]byte, size)
				if count, err := client.ReadInto(buffer, stored, int64(offset)); err != nil || count != size || !bytes.Equal(buffer, data[offset:][:size]) {
					t.Errorf("offset=%d size=%d: read %d bytes with the error %v, expected the object's bytes", offset, size, count, err)
				}
			}
		})
	}
	readers.Wait()
}

func TestStalledReadSharesNoBuffer(t *testing.T) {
	const size = 100
	remoteData := bytes.Repeat([]byte{255}, size)
	holder, faulty := openFaultyHolder(t, fixedNetwork{response: remoteData})
	stored, data := writePatternObject(t, holder)
	scheduler, resumed := &stallingScheduler{Scheduler: holder.environment.Scheduler, stalled: make(chan struct{})}, make(chan struct{})
	var stalledBuffer []byte
	disk := &hookedDisk{Disk: faulty.Disk, afterRead: func(buffer []byte) {
		if stalledBuffer == nil {
			stalledBuffer = buffer
			close(scheduler.stalled)
			<-resumed
			clear(buffer)
		}
	}}
	faulty.Disk, holder.environment.Scheduler = disk, scheduler
	client, replicated, buffer := NewClient(holder.environment, holder), *stored, make([]byte, size)
	replicated.Holders = []string{"self", "other"}
	_, err := client.ReadInto(buffer, &replicated, 0)
	otlptest.CheckNoError(t, err)

	expected := slices.Clone(stalledBuffer)
	disk.afterRead = func([]byte) {}
	for index := range 20 {
		later := make([]byte, size)
		if _, err := client.ReadInto(later, stored, int64(chunkBytes+index)); err != nil || !bytes.Equal(later, data[chunkBytes+index:][:size]) {
			t.Errorf("read %d during the stall returned other bytes than the object's, with the error %v", index, err)
		}
	}
	if !bytes.Equal(stalledBuffer, expected) {
		t.Error("a later read has reused the buffer of the stalled read")
	}
	close(resumed)
	scheduler.firstEvent.Wait(platform.NoTimeout)
	if !bytes.Equal(buffer, remoteData) {
		t.Errorf("the caller's buffer is %v after the stalled read has ended, expected the bytes of the other holder", buffer)
	}
}

package object

import (
	"maps"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/transport"
)

// pinInterval is the time between two renewals of a pin, which expires after deletionDelay.
const pinInterval = deletionDelay / 5

// PinSnapshot keeps the objects of the catalog at revision readable until release is called, even
// if tasks replace them. A reader that finishes within pinInterval sends no message.
func (client *Client) PinSnapshot(revision meta.Revision) (release func()) {
	environment := client.environment
	released := environment.Scheduler.NewEvent()
	environment.Scheduler.Go(func() {
		for !released.Wait(pinInterval) {
			workers := environment.View.Get().Workers
			// If a worker misses its renewals, a read uses the other copy or fails.
			_ = platform.RunParallel(environment.Scheduler, len(workers), len(workers), func(index int) error {
				_, err := transport.CallJSON[struct{}](environment.Network, workers[index].FormatTarget(), transport.MethodPinSnapshot, baseTimeout, revision)
				return err
			})
		}
	})
	return released.Set
}

func (holder *Holder) handlePin(revision meta.Revision) (struct{}, error) {
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	holder.pinnedAt[revision] = holder.environment.Scheduler.Uptime()
	return struct{}{}, nil
}

// hasPin reports whether a reader uses a snapshot with a revision in [start, end).
func (holder *Holder) hasPin(start, end meta.Revision) bool {
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	now := holder.environment.Scheduler.Uptime()
	maps.DeleteFunc(holder.pinnedAt, func(_ meta.Revision, renewedAt time.Duration) bool { return now-renewedAt > deletionDelay })
	for revision := range holder.pinnedAt {
		if start <= revision && revision < end {
			return true
		}
	}
	return false
}

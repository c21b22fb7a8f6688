package backup

import (
	"cmp"
	"errors"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// skipTimeout exceeds two of the longest flush intervals.
const skipTimeout = 3 * time.Minute

// skipSavedWindows makes a new cluster give up its empty windows that the backup has sealed, as a longer lateness
// requires. It changes nothing in a cluster that checkTarget would refuse for another reason.
func (service *Service) skipSavedWindows(manifest *Manifest) error {
	scheduler, store := service.Environment.Scheduler, service.Environment.Meta
	for deadline := scheduler.Uptime() + skipTimeout; scheduler.Uptime() < deadline; platform.Sleep(scheduler, state.Tick) {
		snapshot, err := service.ReadSnapshot()
		if err != nil || manifest.SealedBefore <= snapshot.Coordinator.FirstWindow || !snapshot.CanSkipWindows(manifest.SealedBefore) {
			return err
		}
		record, err := readRecord[restoreRecord](store, restoreKey)
		skipped := *snapshot
		skipped.Coordinator.FirstWindow = manifest.SealedBefore
		if err != nil || checkTarget(&skipped, record, manifest) != nil {
			return err
		}
		if previous := snapshot.FirstWindowRequest; previous.Requested != manifest.SealedBefore {
			request := state.FirstWindowRequest{Original: cmp.Or(previous.Original, snapshot.Coordinator.FirstWindow), Requested: manifest.SealedBefore}
			key := state.FirstWindowRecord.Key()
			if _, err := store.Commit([]meta.Condition{{Key: key, Revision: previous.Revision}}, []meta.Write{{Key: key, Value: state.Encode(request)}}); err != nil {
				return err
			}
		}
	}
	return errors.New("this cluster has not closed the windows of the backup yet: see `spanfold status`, and repeat the restore")
}

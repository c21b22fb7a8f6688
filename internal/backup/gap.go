package backup

import (
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// clusterTimeLag exceeds the normal age of a snapshot's cluster time: one tick, one poll and the rounding to seconds.
const clusterTimeLag = 4 * state.Tick

// readCurrentSnapshot returns the live records, with the present as the cluster time.
func (service *Service) readCurrentSnapshot() (*state.Snapshot, error) {
	stored, err := service.ReadSnapshot()
	if err != nil {
		return nil, err
	}
	current := *stored
	current.Coordinator.ClusterTime, err = service.Environment.ReadCurrentTime(&stored.Coordinator)
	return &current, err
}

// computeGap returns what the snapshot's cluster may lack if the restore begins now.
// The backup's cluster may have acknowledged spans until then, even if the new one was created much earlier.
func computeGap(manifest *Manifest, snapshot *state.Snapshot) *state.Gap {
	end := max(snapshot.Coordinator.ClusterTime, manifest.ClusterTime) + state.ToSeconds(clusterTimeLag)
	// A collector whose clock is ahead admits spans beyond the skew, which the backup's last window reveals.
	leadSeconds := max(state.ToSeconds(manifest.Settings.MaxClockSkew), manifest.LastWindow-manifest.ClusterTime)
	return &state.Gap{
		Start: manifest.StoredBefore, End: end, IndexedSince: manifest.IndexedSince, FirstWindow: manifest.SealedBefore,
		LowestSampleRatio: &manifest.getSampleRatios().Lowest,
		WindowsEnd:        snapshot.Settings.AlignToWindow(end+leadSeconds) + snapshot.Settings.WindowSeconds(),
	}
}

// listGapWrites records the backup's own gaps, and then the gap of this restore.
func listGapWrites(manifest *Manifest, snapshot *state.Snapshot) []meta.Write {
	var writes []meta.Write
	for index, gap := range append(slices.Clip(manifest.Gaps), computeGap(manifest, snapshot)) {
		writes = append(writes, meta.Write{Key: state.KindGap.FormatName(index).Key(), Value: state.Encode(gap)})
	}
	return writes
}

// writeAbsentGaps continues a restore of release 0.1.0, which wrote the gaps after the reservation.
// A gap that exists is not rewritten, because a repeated restore would extend it over sealed windows.
func (service *Service) writeAbsentGaps(manifest *Manifest, snapshot *state.Snapshot) error {
	writes := listGapWrites(manifest, snapshot)
	_, err := service.Environment.Meta.Commit([]meta.Condition{{Key: writes[len(writes)-1].Key}}, writes)
	if errors.Is(err, meta.ErrConflict) {
		return nil
	}
	return err
}

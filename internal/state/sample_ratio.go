package state

import (
	"cmp"
	"slices"
)

const (
	// maxSampleMinima bounds each list of minima, which every poll carries.
	maxSampleMinima = 8
	// ruleLoadSeconds allows for a collector that loads a rule set after its turn.
	ruleLoadSeconds = 60
)

// SampleMinimum says that the cuts after LastCut may have a ratio as low as Ratio.
type SampleMinimum struct {
	LastCut int64   `json:"last_cut"`
	Ratio   float64 `json:"ratio"`
}

// AppendSampleMinimum makes room by dating the second minimum back to the first, which only asks more proofs of old traces.
func AppendSampleMinimum(minima []SampleMinimum, added SampleMinimum) []SampleMinimum {
	if minima = append(slices.Clip(minima), added); len(minima) > maxSampleMinima {
		minima[1].LastCut = minima[0].LastCut
		return minima[1:]
	}
	return minima
}

// FindLowestSampleRatio returns a ratio within which no trace was folded up to lastCut, or by a restored backup's
// cluster. The snapshot must hold the coordinator, the schedule and the gaps.
func (snapshot *Snapshot) FindLowestSampleRatio(lastCut int64) float64 {
	change := snapshot.Settings.GetChange()
	ratio := change.Initial.SampleRatio
	for _, minima := range [][]SampleMinimum{change.SampleMinima, snapshot.Schedule.SampleMinima} {
		for _, minimum := range minima {
			if minimum.LastCut < lastCut {
				ratio = min(ratio, minimum.Ratio)
			}
		}
	}
	for _, gap := range snapshot.Gaps {
		if gap.LowestSampleRatio != nil {
			ratio = min(ratio, *gap.LowestSampleRatio)
		}
	}
	return ratio
}

// BuildSuccessor returns the schedule that has activations, and is committed while lastCut is the latest cut.
func (schedule Schedule) BuildSuccessor(activations []Activation, lastCut int64) Schedule {
	minima, lowestPositive := schedule.SampleMinima, schedule.LowestPositiveRatio
	for _, activation := range activations {
		lowestPositive = SelectLowerPositive(lowestPositive, activation.LowestPositiveRatio)
		if ratio := activation.LowestSampleRatio; ratio != nil && (len(minima) == 0 || *ratio < minima[len(minima)-1].Ratio) {
			minima = AppendSampleMinimum(minima, SampleMinimum{LastCut: lastCut, Ratio: *ratio})
		}
	}
	return Schedule{Activations: activations, SampleMinima: minima, LowestPositiveRatio: lowestPositive}
}

// FindLowestRuleRatio returns the lowest ratio of the sample rules that a collector may use from clusterTime on.
func (schedule Schedule) FindLowestRuleRatio(clusterTime int64) (lowest float64, exists bool) {
	lowest = 1
	for _, activation := range slices.Backward(schedule.Activations) {
		if ratio := activation.LowestSampleRatio; ratio != nil {
			lowest, exists = min(lowest, *ratio), true
		}
		if activation.isLoadedAt(clusterTime) {
			break
		}
	}
	return lowest, exists
}

// isLoadedAt reports whether no collector uses an earlier rule set from clusterTime on.
func (activation Activation) isLoadedAt(clusterTime int64) bool {
	return activation.AppliedAt+activation.RolloutSeconds+ruleLoadSeconds < clusterTime
}

// SelectLowerPositive returns the lower of two ratios, unless that is 0.
func SelectLowerPositive(left, right float64) float64 {
	return cmp.Or(min(left, right), max(left, right))
}

// FindLowestPositiveRatio bounds the ratios above 0 that a sample rule or a restored backup's cluster has given to a
// trace from clusterTime on. It returns 0 if it knows of none.
func (snapshot *Snapshot) FindLowestPositiveRatio(clusterTime int64) (lowest float64) {
	for _, gap := range snapshot.Gaps {
		if gap.LowestSampleRatio != nil && clusterTime < gap.End {
			lowest = SelectLowerPositive(lowest, *gap.LowestSampleRatio)
		}
	}
	for _, activation := range slices.Backward(snapshot.Schedule.Activations) {
		if lowest = SelectLowerPositive(lowest, activation.LowestPositiveRatio); activation.isLoadedAt(clusterTime) {
			return lowest
		}
	}
	return SelectLowerPositive(lowest, snapshot.Schedule.LowestPositiveRatio)
}

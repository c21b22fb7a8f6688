package state

import "slices"

const (
	// MinCombinedCollectors is the number of collectors from which a zone has combiners.
	MinCombinedCollectors = 4
	// A zone gets one combiner for each collectorsPerCombiner collectors, until all its workers are combiners. The
	// reference cluster then has 25 for each. A higher number would leave the work to few of a small zone's workers.
	collectorsPerCombiner = 12
)

// AssignCombiners returns, by the ID of a collector, that of the worker in its zone which commits its outputs together
// with those of other collectors. A collector without an entry commits alone. The assignment affects progress only.
func (snapshot *Snapshot) AssignCombiners() map[string]string {
	collectors, workers := map[string][]string{}, map[string][]string{}
	for _, node := range snapshot.Nodes {
		if node.HasRole(RoleCollector) {
			collectors[node.Zone] = append(collectors[node.Zone], node.ID)
		}
		if node.HasRole(RoleWorker) {
			workers[node.Zone] = append(workers[node.Zone], node.ID)
		}
	}
	combiners, addedCounts := make(map[string]string, len(snapshot.Nodes)), snapshot.countAddedPartitions()
	for zone, members := range collectors {
		if len(members) >= MinCombinedCollectors {
			snapshot.assignZoneCombiners(combiners, members, workers[zone], addedCounts)
		}
	}
	return combiners
}

// countAddedPartitions returns, by worker ID, the partitions beyond the whole number that every owner could have.
func (snapshot *Snapshot) countAddedPartitions() map[string]int {
	counts := make(map[string]int, len(snapshot.Coordinator.Assignments))
	for _, id := range snapshot.Coordinator.Assignments {
		counts[id]++
	}
	for id := range counts {
		counts[id] = max(counts[id]-len(snapshot.Coordinator.Assignments)/len(counts), 0)
	}
	return counts
}

// listUsableCombiners omits the workers with added partitions, but leaves at least half of combinerCount.
func (snapshot *Snapshot) listUsableCombiners(workers []string, combinerCount int, addedCounts map[string]int) []string {
	usable := slices.DeleteFunc(slices.Clone(workers), snapshot.isUnusableCombiner)
	removableCount := len(usable) - (combinerCount+1)/2
	return slices.DeleteFunc(usable, func(id string) bool {
		if addedCounts[id] > 0 {
			removableCount--
		}
		return addedCounts[id] > 0 && removableCount >= 0
	})
}

// assignZoneCombiners gives each combiner a range of collectors, so that an added collector moves few others. An
// unusable combiner's range goes to a spare worker, or else is spread over all usable ones.
func (snapshot *Snapshot) assignZoneCombiners(combiners map[string]string, collectors, workers []string, addedCounts map[string]int) {
	combinerCount := min(len(workers), (len(collectors)+collectorsPerCombiner-1)/collectorsPerCombiner)
	usable := snapshot.listUsableCombiners(workers, combinerCount, addedCounts)
	if len(usable) == 0 {
		return
	}
	isUnusable := func(id string) bool { return !slices.Contains(usable, id) }
	spares := slices.DeleteFunc(slices.Clone(workers[combinerCount:]), isUnusable)
	for workerIndex, worker := range workers[:combinerCount] {
		candidates := []string{worker}
		if isUnusable(worker) {
			if candidates = usable; len(spares) > 0 {
				candidates, spares = spares[:1], spares[1:]
			}
		}
		for index := workerIndex * len(collectors) / combinerCount; index < (workerIndex+1)*len(collectors)/combinerCount; index++ {
			combiners[collectors[index]] = candidates[index%len(candidates)]
		}
	}
}

func (snapshot *Snapshot) isUnusableCombiner(id string) bool {
	coordinator := &snapshot.Coordinator
	return !snapshot.IsReachable(id) || snapshot.IsDraining(id) || coordinator.Disks[id].IsFailing || slices.Contains(coordinator.SlowWorkers, id)
}

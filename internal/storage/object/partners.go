package object

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// partnerCount is the number of workers that get the second copies of one worker's objects. Few partners make it
// unlikely that two lost disks share an object, and keep the holders of a partition few. Each of them is a source
// for the repair of a lost worker's copies.
const partnerCount = 4

// positionCount is the circumference of the ring on which each zone's workers are evenly spaced, in the order of their
// IDs. A worker's partners follow it on that ring, so each worker is the partner of about partnerCount others.
const positionCount = 1 << 32

// computePositions includes the unusable workers, so a failure changes only the partners of its neighbors.
func computePositions(view *state.View) map[string]int64 {
	counts, positions := map[string]int64{}, make(map[string]int64, len(view.Workers))
	for _, worker := range view.Workers {
		positions[worker.ID] = counts[worker.Zone]
		counts[worker.Zone]++
	}
	for _, worker := range view.Workers {
		positions[worker.ID] = positions[worker.ID] * positionCount / counts[worker.Zone]
	}
	return positions
}

// selectPartner returns the one of candidates, which it reorders, that shares the object name with the worker firstID.
func selectPartner(positions map[string]int64, firstID, name string, candidates []*state.Worker) *state.Worker {
	if start, isWorker := positions[firstID]; isWorker && len(candidates) > partnerCount {
		measureDistance := func(worker *state.Worker) int64 {
			return (positions[worker.ID] - start + positionCount) % positionCount
		}
		slices.SortStableFunc(candidates, func(left, right *state.Worker) int { return cmp.Compare(measureDistance(left), measureDistance(right)) })
		candidates = candidates[:partnerCount]
	}
	return selectByHash(name, candidates)
}

func selectByHash(name string, candidates []*state.Worker) *state.Worker {
	return slices.MinFunc(candidates, func(left, right *state.Worker) int { return compareByHash(name, left, right) })
}

// selectLowest returns those of workers with the lowest penalty.
func selectLowest(workers []*state.Worker, computePenalty func(*state.Worker) int) (lowest []*state.Worker) {
	var minPenalty int
	for _, worker := range workers {
		penalty := computePenalty(worker)
		if lowest == nil || penalty < minPenalty {
			lowest, minPenalty = lowest[:0], penalty
		}
		if penalty == minPenalty {
			lowest = append(lowest, worker)
		}
	}
	return lowest
}

// takeBestPartner is takeBestWorker for the copy that follows one on first, which may be nil.
func (client *Client) takeBestPartner(
	candidates *[]*state.Worker, name string, first *state.Node, computeRank func(*state.Worker) int,
) *state.Worker {
	if first == nil {
		return client.takeBestWorker(candidates, name, computeRank)
	}
	best := selectPartner(computePositions(client.environment.View.Get()), first.ID, name, client.listBestWorkers(*candidates, computeRank))
	return removeWorker(candidates, best)
}

func removeWorker(workers *[]*state.Worker, removed *state.Worker) *state.Worker {
	*workers = slices.DeleteFunc(*workers, func(worker *state.Worker) bool { return worker == removed })
	return removed
}

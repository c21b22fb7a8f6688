package faults

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A fault with a duration outlasts the takeover timeouts, which add up to about 12 s.
	minFaultDuration, maxFaultDuration = 14 * time.Second, 18 * time.Second
	flushInterval                      = 10 * time.Second
	secondaryFaultCount                = 2
)

// episode is a set of overlapping faults. The cluster is redundant and seals between two episodes.
type episode struct {
	faults []*fault
	// end is when the last fault ended, and recovered when the cluster was redundant again.
	start, end, recovered time.Time
}

func (episode *episode) maySuspendSealing() bool {
	return len(episode.faults) > 1 || episode.faults[0].stopsSealing
}

// maySuspendIngest reports whether the faults overlap, or stop several collectors at once.
func (episode *episode) maySuspendIngest() bool {
	first := episode.faults[0]
	return len(episode.faults) > 1 || first.stopsIngest || (first.stopsSealing && len(first.targets) > 1 && first.targets[0].hasRole(roleCollector))
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func deriveRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// planEpisodes returns the fault types of each episode. Consecutive seeds take consecutive ranges of
// faultTypes, so that a run covers them evenly. Every second type that can overlap does.
func planEpisodes(random *rand.Rand, seed, episodeCount int) [][]*faultType {
	secondaryTypes := slices.DeleteFunc(slices.Clone(faultTypes), func(other *faultType) bool { return !other.isSecondary })
	var plan [][]*faultType
	candidateCount := 0
	for _, index := range random.Perm(episodeCount) {
		types := []*faultType{faultTypes[(seed*episodeCount+index)%len(faultTypes)]}
		if types[0].canOverlap {
			candidateCount++
			for range candidateCount % 2 * secondaryFaultCount {
				types = append(types, drawElement(random, secondaryTypes))
			}
		}
		plan = append(plan, types)
	}
	return plan
}

// drawTarget returns a node with role that is not excluded. It prefers the coordinator in a third of the draws.
func (cluster *cluster) drawTarget(random *rand.Rand, role, coordinatorID string, excluded []*node) *node {
	candidates := excludeNodes(cluster.listNodes(role), excluded...)
	target := drawElement(random, candidates)
	if index := slices.IndexFunc(candidates, func(other *node) bool { return other.id == coordinatorID }); random.IntN(3) == 0 && index >= 0 {
		return candidates[index]
	}
	return target
}

// runEpisode injects one fault of each type, on different nodes, and waits for the recovery.
func (cluster *cluster) runEpisode(random *rand.Rand, types []*faultType, sealing *sealingMonitor) *episode {
	cluster.sleepFor(drawDuration(random, 0, 5*time.Second))
	coordinatorID := cluster.waitUntilRedundant().Coordinator
	current := &episode{start: time.Now()}
	var targets []*node
	for _, faultType := range types {
		planned := &fault{cluster: cluster, faultType: faultType, random: deriveRandom(random)}
		for range 1 + faultType.extraTargetCount {
			target := cluster.drawTarget(planned.random, faultType.role, coordinatorID, targets)
			planned.targets, targets = append(planned.targets, target), append(targets, target)
		}
		planned.waitForEnd = func() {
			cluster.sleepFor(drawDuration(planned.random, minFaultDuration, maxFaultDuration))
			// Sealing must resume while a single fault lasts. An early seal may only finish work from before it.
			if !current.maySuspendSealing() {
				sealing.waitForAdvance(current.start.Add(flushInterval))
			}
		}
		current.faults = append(current.faults, planned)
	}
	cluster.logEvent("injecting %v; the coordinator is %s", current.faults, coordinatorID)
	cluster.isFaultActive.Store(true)
	var injections sync.WaitGroup
	for _, planned := range current.faults {
		injections.Go(func() {
			if len(types) > 1 {
				cluster.sleepFor(drawDuration(planned.random, 0, 5*time.Second))
			}
			planned.inject(planned)
		})
	}
	injections.Wait()
	cluster.isFaultActive.Store(false)
	cluster.requireNoError(cluster.ctx.Err())
	current.end = time.Now()
	cluster.waitUntilRedundant()
	current.recovered = time.Now()
	cluster.logEvent("the faults lasted %.0f s, and the cluster was redundant %.0f s later", current.end.Sub(current.start).Seconds(), current.recovered.Sub(current.end).Seconds())
	sealing.waitForAdvance(current.end.Add(sealReportDelay))
	return current
}

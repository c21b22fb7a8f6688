package simulation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

// startChainedTraffic sends requests to target, each of which repeats a value that the previous one has introduced.
// With isNearFloor each also has a span at the admission floor, so its append fails if the floor rises meanwhile.
func (cluster *cluster) startChainedTraffic(target *machine, duration, interval time.Duration, isNearFloor bool) {
	for index := range int(duration / interval) {
		cluster.startActivity(time.Duration(index)*interval, func() {
			var spans []testSpan
			for offset := range 2 {
				spans = append(spans, testSpan{
					traceID: pcommon.TraceID{3, byte(index >> 8), byte(index)}, index: offset, endTime: cluster.Now(),
					customer: index + offset, isError: index%4 == 0,
				})
			}
			if isNearFloor {
				spans[1].endTime = cluster.Now().Add(-cluster.settings.Lateness - cluster.settings.Window*time.Duration(index%2))
			}
			cluster.exportSpans(target, spans)
		})
	}
}

const customerRuleFile = "groups: [{name: a, rules: [{record: a, expr: '{} | sum_over_time(span.customer)'}]}]"

// The collector's memory has the values of a failed append, so only another reducer would find them missing.
func TestFailedAppendLeavesNoValuesForLaterRecords(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.startWithRuleFile(customerRuleFile)
		collector := cluster.listMachines(state.RoleCollector)[0]
		cluster.flushDelay = time.Second // A group is then open nearly all the time.
		cluster.startChainedTraffic(collector, 12*time.Second, 7*time.Millisecond, true)
		cluster.sleep(13 * time.Second)
		collector.killNode()
		cluster.startNode(collector)
		cluster.checkPromises()
	}, func(settings *state.Settings) { settings.Window, settings.Lateness = 5*time.Second, 5*time.Second })
}

// Even seeds finalize a stream, and odd ones close it.
func TestStreamThatIsReducedWithinAChainSurvivesFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(cluster *cluster, owner, peer *machine){
		"owner restarts": func(cluster *cluster, owner, _ *machine) {
			owner.killNode()
			cluster.startNode(owner)
		},
		"owner is down": func(cluster *cluster, owner, _ *machine) {
			owner.killNode()
			cluster.sleep(2 * time.Minute)
			cluster.startNode(owner)
		},
		"peer is down": func(cluster *cluster, _, peer *machine) {
			peer.killNode()
			cluster.sleep(time.Minute)
			cluster.startNode(peer)
		},
		"owner is isolated":  func(cluster *cluster, owner, _ *machine) { cluster.startIsolation(owner, 20*time.Second) },
		"appends are hedged": func(cluster *cluster, _, peer *machine) { cluster.startIsolation(peer, time.Second) },
		"all nodes restart":  func(cluster *cluster, _, _ *machine) { cluster.restartAcross(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			runSeedRange(t, 2, func(cluster *cluster) {
				cluster.startWithRuleFile(customerRuleFile)
				cluster.startChainedTraffic(cluster.listMachines(state.RoleCollector)[0], 80*time.Second, 300*time.Millisecond, false)
				var retaining *state.Stream
				cluster.waitForStream("reduced within a chain", func(stream *state.Stream) bool {
					retaining = stream
					return stream.RetainedBytes > 0 && stream.FindRetainedPosition() > 0
				})
				cluster.sleep(4 * time.Second) // The replicas free the earlier records.
				var owner, peer *machine
				for _, candidate := range cluster.machines {
					switch candidate.id {
					case retaining.Owner.ID:
						owner = candidate
					case retaining.Peer.ID:
						peer = candidate
					}
				}
				injectFault(cluster, owner, peer)
				cluster.checkPromises()
			})
		})
	}
}

func TestIdleStreamRetainsNoRecords(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.startWithRuleFile(customerRuleFile)
		cluster.startChainedTraffic(cluster.listMachines(state.RoleCollector)[0], 15*time.Second, 300*time.Millisecond, false)
		cluster.checkPromises()
		failure := errors.New("no stream has records")
		for _, stream := range cluster.readSnapshot().Streams {
			if stream.RetainedBytes > 0 {
				failure = fmt.Errorf("stream %d retains %d bytes, expected 0", stream.ID, stream.RetainedBytes)
				break
			} else if stream.ReducedPosition > 0 {
				failure = nil
			}
		}
		cluster.failures = append(cluster.failures, failure)
	})
}

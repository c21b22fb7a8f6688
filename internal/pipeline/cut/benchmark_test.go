package cut

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	largeCollectorCount, largeWorkerCount = 3000, 144
	largeUptime                           = 24 * time.Hour
)

// buildLargeTick returns the input of a tick in three zones. Each stream is behind, and those of lostZone are silent.
func buildLargeTick(lostZone string) (*state.Snapshot, *polling.Result) {
	settings := testSettings
	settings.PartitionCount = largeWorkerCount
	snapshot := &state.Snapshot{Settings: settings, Coordinator: clustertime.CreateRecord(settings, 6000), Cursors: state.NewCursors(largeWorkerCount)}
	poll := &polling.Result{
		StartUptime: largeUptime, EndUptime: largeUptime + time.Second/4, WallTime: 6000,
		LastReports: map[string]*state.Report{}, Streams: map[state.StreamID]polling.StreamAnswer{},
	}
	record, cut := &snapshot.Coordinator, state.Cut{Uptime: largeUptime - 8*time.Second, Positions: map[state.StreamID]int64{}}
	record.Assignments = nil
	for index := range largeCollectorCount + largeWorkerCount {
		node := &state.Node{Roles: []string{state.RoleCollector}, Host: fmt.Sprint("host-", index), Zone: fmt.Sprint(index % 3)}
		if node.ID = fmt.Sprintf("collector-%04d", index); index >= largeCollectorCount {
			node.ID, node.Roles = fmt.Sprintf("worker-%04d", index), []string{state.RoleWorker}
			record.Assignments = append(record.Assignments, node.ID)
		}
		if snapshot.Nodes = append(snapshot.Nodes, node); node.Zone == lostZone {
			poll.Unreachable = append(poll.Unreachable, node.ID)
		} else {
			poll.LastReports[node.ID] = &state.Report{WallTime: 6000, CanReduce: true, Accepting: true, CanRunTasks: true}
		}
	}
	for index := range largeCollectorCount * state.StreamsPerCollector {
		owner, peer := snapshot.Nodes[index/3], snapshot.Nodes[(index/3+[]int{1, 2, 4}[index%3])%largeCollectorCount]
		owner.Incarnation = meta.Revision(index / 3)
		stream := &state.Stream{ID: state.BuildStreamID(owner.Process, meta.Revision(50_000_000+index), nil), Owner: owner.Process, Peer: peer.Process}
		stream.Revision, cut.Positions[stream.ID] = meta.Revision(60_000_000+index), int64(30e9+index*977)
		if snapshot.Streams = append(snapshot.Streams, stream); owner.Zone != lostZone {
			poll.Streams[stream.ID] = polling.StreamAnswer{StartUptime: largeUptime}
		}
	}
	cut.Cut, poll.Reports = 100, poll.LastReports
	record.Revision, record.Latest, record.FlushCut, snapshot.Cuts = 1, cut, cut.Cut, []*state.Cut{&cut}
	record.Unreachable = slices.Clone(poll.Unreachable)
	for index := range snapshot.Cursors.Decide {
		snapshot.Cursors.Decide[index].Watermark = cut.Watermark
	}
	return snapshot, poll
}

// etcd refuses a transaction above 1.5 MiB, and a tick may write the coordinator's record and a cut.
func TestLargeTickFitsOneTransaction(t *testing.T) {
	const maxRecordBytes = 384 << 10
	for _, lostZone := range []string{"", "1"} {
		snapshot, poll := buildLargeTick(lostZone)
		next, _ := planTick(snapshot, poll, placement.NewPlacer())
		if size := len(state.Encode(next)); size > maxRecordBytes || len(next.Reducers) < largeCollectorCount/2 {
			t.Errorf("lostZone=%q: the record has %d bytes and %d reducers, expected at most %d and at least %d",
				lostZone, size, len(next.Reducers), maxRecordBytes, largeCollectorCount/2)
		}
	}
}

func BenchmarkLargeTick(b *testing.B) {
	for name, lostZone := range map[string]string{"steady": "", "zone loss": "1"} {
		snapshot, poll := buildLargeTick(lostZone)
		next, _ := planTick(snapshot, poll, placement.NewPlacer())
		b.Run(name+"/plan", func(b *testing.B) {
			for b.Loop() {
				planTick(snapshot, poll, placement.NewPlacer())
			}
		})
		b.Run(name+"/build polls", func(b *testing.B) {
			for b.Loop() {
				flushing.NewDirector(poll).BuildPolls(snapshot)
			}
		})
		b.Run(name+"/decode", func(b *testing.B) {
			entry := meta.Entry{Value: state.Encode(next)}
			for b.Loop() {
				if _, err := state.Decode[state.Coordinator](entry); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(entry.Value)), "record-bytes")
		})
	}
}

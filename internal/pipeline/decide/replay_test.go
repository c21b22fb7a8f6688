package decide

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const testWindowSeconds = 60

var errUnreadable = errors.New("the object is unreadable")

// logHistory is the memory of a partition's owner, and the metadata and objects of its commits.
type logHistory struct {
	owner         *memory
	snapshot      *state.Snapshot
	logs, futures []*state.Object
	objects       map[string][]byte
	readBytes     atomic.Int64
	// isUnreadable, unless nil, selects the objects whose reads fail.
	isUnreadable func(*state.Object) bool
}

func newLogHistory(streamCount int) *logHistory {
	history := &logHistory{owner: newMemory(&state.DecideCursor{}), objects: map[string][]byte{}}
	history.snapshot = &state.Snapshot{
		Settings: state.Settings{Window: testWindowSeconds * time.Second, TraceMemory: time.Minute}, Cursors: state.NewCursors(1),
	}
	for id := range state.StreamID(streamCount) {
		history.snapshot.Streams = append(history.snapshot.Streams, &state.Stream{ID: id + 1})
	}
	return history
}

// beginCut starts a cut at the cluster time that equals its number.
func (history *logHistory) beginCut(cut int64) {
	owner := history.owner
	owner.currentCut, owner.currentTime, owner.future.firstWindow = uint32(cut), uint32(cut), cut+2*testWindowSeconds
	owner.watermark.Cut, owner.progress.Cut, history.snapshot.Coordinator.ClusterTime = cut, cut, cut
	owner.dropConsumed(history.snapshot)
}

// applyDigests decides the next range of a stream, which has one record for each recordSpanCount of digests.
func (history *logHistory) applyDigests(t testing.TB, id state.StreamID, digests []digest.Digest, recordSpanCount int) {
	var encoder digest.Encoder
	start := history.owner.streams[id].decidedPosition
	for index, span := range digests {
		span.Position = start + int64(index/recordSpanCount)*1000
		encoder.Add(&span)
	}
	positions := stream.Range{ID: id, Start: start, End: start + int64(len(digests)/recordSpanCount+1)*1000}
	otlptest.CheckNoError(t, history.owner.applyBatch(digest.Batch{Range: positions, Encoded: encoder.Encoded}, testWindowSeconds))
}

func (history *logHistory) addObject(collection state.Collection, data []byte, contents state.Contents) *state.Object {
	name := state.FormatObjectName(collection.SelectPartition(0), state.Guard{Record: state.KindDecide.FormatName(0), Revision: meta.Revision(history.owner.currentCut)}, 0)
	history.objects[name] = data
	return &state.Object{Name: name, Size: int64(len(data)), Contents: contents}
}

// commitCut has the effects of prepareCommit and finishCommit on the log, the future objects and the cursor.
func (history *logHistory) commitCut(t testing.TB) {
	owner := history.owner
	otlptest.CheckNoError(t, owner.checkNewTraces())
	pending := &pendingCommit{expiry: owner.planExpiry(history.snapshot), lastWindow: owner.lastLoggedWindow}
	if owner.hasUncommittedTrace {
		encoded := owner.encodeLog(state.FirstClusterVersion)
		entry := history.addObject(state.CollectionLog, encoded, owner.describeLog(encoded, int64(owner.currentCut)))
		history.logs, pending.logName = append(history.logs[:len(owner.listClosedLogs())], entry), entry.Name
	}
	history.logs = history.logs[pending.expiry.logCount:]
	history.futures = slices.DeleteFunc(history.futures, func(entry *state.Object) bool { return entry.MaxTime < owner.watermark.ClosedBefore })
	if future := owner.future; len(future.encoded) > 0 {
		history.futures = append(history.futures, history.addObject(state.CollectionFuture, future.encoded, state.Contents{MaxTime: future.pending.lastWindow}))
	}
	owner.applyCommit(pending)
	cursor := &history.snapshot.Cursors.Decide[0]
	cursor.Watermark, cursor.Counts = owner.watermark, owner.counts.CloneFrom(0)
}

func (history *logHistory) recordCut() *state.Cut {
	cut := &state.Cut{Watermark: history.owner.watermark, Positions: map[state.StreamID]int64{}}
	for id, progress := range history.owner.streams {
		cut.Positions[id] = progress.committedPosition
	}
	return cut
}

// storeCut advances reduce and store to cut.
func (history *logHistory) storeCut(cut *state.Cut) {
	snapshot := history.snapshot
	for _, record := range snapshot.Streams {
		record.ReducedPosition = max(record.ReducedPosition, cut.Positions[record.ID])
	}
	snapshot.Cuts, snapshot.Coordinator.ReleasedCut, snapshot.Cursors.Store[0].Watermark = []*state.Cut{cut}, cut.Cut, cut.Watermark
}

func (history *logHistory) readObject(entry *state.Object, offset, size int64) ([]byte, error) {
	if history.isUnreadable != nil && history.isUnreadable(entry) {
		return nil, errUnreadable
	}
	history.readBytes.Add(size)
	return slices.Clone(history.objects[entry.Name][offset : offset+size]), nil
}

func (history *logHistory) newReplay(loaded *memory) *logReplay {
	return newLogReplay(loaded, platform.NewSystemScheduler(), history.readObject, history.snapshot, &history.snapshot.Cursors.Decide[0])
}

func (history *logHistory) replayInto(loaded *memory) error {
	return history.newReplay(loaded).replayObjects(history.logs, history.futures)
}

// loadForTakeover returns a memory that lacks the identities of earlier windows.
func (history *logHistory) loadForTakeover(t testing.TB) *memory {
	loaded := newMemory(&state.DecideCursor{})
	replay := history.newReplay(loaded)
	replay.firstWindow = max(replay.firstWindow, findFirstRecentWindow(history.snapshot))
	otlptest.CheckNoError(t, replay.replayObjects(history.logs, history.futures))
	return loaded
}

func (history *logHistory) readSkippedIdentities(t testing.TB, loaded *memory, firstWindow int64) {
	entries, err := loaded.selectSkippedLogs(history.logs, firstWindow, math.MaxInt64)
	otlptest.CheckNoError(t, errors.Join(err, history.newReplay(loaded).replaySkippedSpans(entries)))
}

// memoryContents is the state of a memory, without the indexes that depend on its history.
type memoryContents struct {
	identities map[int64]map[identity]bool
	traces     map[otlp.TraceID]traceState
	verdicts   map[state.StreamID]Verdicts
	logs       []string
}

func (history *logHistory) describeMemory(loaded *memory) memoryContents {
	contents := memoryContents{
		identities: map[int64]map[identity]bool{}, traces: map[otlp.TraceID]traceState{}, verdicts: map[state.StreamID]Verdicts{},
	}
	for window, set := range loaded.identities {
		contents.identities[window] = map[identity]bool{}
		for _, key := range set.slots {
			contents.identities[window][key] = true
		}
	}
	for _, trace := range loaded.traces {
		if index, exists := loaded.findTrace(trace.id); exists {
			trace = loaded.traces[index]
			trace.logIndex = 0
			contents.traces[trace.id] = trace
		}
	}
	table := loaded.buildVerdictTable()
	for _, record := range history.snapshot.Streams {
		positions := stream.Range{ID: record.ID, Start: record.ReducedPosition, End: 1 << 40}
		contents.verdicts[record.ID] = table.listVerdicts(VerdictRequest{Evaluated: positions, Released: positions})
	}
	for _, log := range loaded.logs {
		contents.logs = append(contents.logs, fmt.Sprint(log.name, log.lastWindow, log.lastCut, len(log.traceIndexes)))
	}
	return contents
}

func (actual memoryContents) checkEqual(t *testing.T, description string, expected memoryContents) {
	t.Helper()
	for part, isEqual := range map[string]bool{
		"identities": maps.EqualFunc(actual.identities, expected.identities, maps.Equal), "traces": maps.Equal(actual.traces, expected.traces),
		"verdicts": reflect.DeepEqual(actual.verdicts, expected.verdicts), "log objects": slices.Equal(actual.logs, expected.logs),
	} {
		if !isEqual {
			t.Fatalf("%s has other %s than a fresh load", description, part)
		}
	}
}

// generateDigests returns at least one digest. Some are duplicates, errors, late, in the future or rejected.
func generateDigests(random *rand.Rand, cut, closedBefore int64) []digest.Digest {
	digests := make([]digest.Digest, 1+random.IntN(6))
	for index := range digests {
		span := digest.Digest{Hash: random.Uint64N(8), Window: cut - cut%testWindowSeconds}
		traceNumber := uint64(cut/20) + random.Uint64N(4)
		switch random.IntN(24) {
		case 0:
			span.Flags = digest.FlagError
		case 1:
			span.Flags = digest.FlagOutOfWindow
		case 2:
			span.Window = closedBefore
		case 3:
			span.Window += 10 * testWindowSeconds
		case 4:
			traceNumber = random.Uint64N(traceNumber)
		}
		binary.BigEndian.PutUint64(span.TraceID[:], traceNumber+1)
		digests[index] = span
	}
	return digests
}

// Each history has a stall that is long enough for commits to replace the open log object, and expiries before and
// after it. The follower skips commits, and some of its reads fail.
func TestFollowerEqualsFreshLoad(t *testing.T) {
	const commitCount, stallStart, stallEnd = 480, 80, 80 + maxClosedLogCount + 60
	for seed := range uint64(8) {
		random, history, follower := rand.New(rand.NewPCG(seed, 0)), newLogHistory(3), newMemory(&state.DecideCursor{})
		history.owner.watermark.ClosedBefore = 600
		var cuts []*state.Cut
		var openLogCount, continuedCount, failureCount, expiryCount int
		for commitIndex := range int64(commitCount) {
			cut, owner := 1000+10*commitIndex, history.owner
			isStalled := commitIndex >= stallStart && commitIndex < stallEnd
			if !isStalled && len(cuts) > 4 {
				owner.watermark.ClosedBefore = cut - cut%testWindowSeconds - 2*testWindowSeconds
				history.storeCut(cuts[len(cuts)-4])
			}
			history.beginCut(cut)
			for range min(random.IntN(20), 2) {
				history.applyDigests(t, state.StreamID(1+random.IntN(3)), generateDigests(random, cut, owner.watermark.ClosedBefore), 2)
			}
			previousLogCount, hadOpenLog := len(history.logs), owner.hasOpenLog
			history.commitCut(t)
			if cuts = append(cuts, history.recordCut()); len(history.logs) < previousLogCount {
				expiryCount++
			}
			if random.IntN(3) > 0 {
				continue
			}
			if !follower.canContinueWith(history.logs) {
				follower = newMemory(&state.DecideCursor{})
			} else if continuedCount++; hadOpenLog {
				openLogCount++
			}
			if random.IntN(8) == 0 && len(history.logs) > 0 {
				history.isUnreadable = func(entry *state.Object) bool { return entry == history.logs[len(history.logs)-1] }
			}
			err := history.replayInto(follower)
			if history.isUnreadable = nil; errors.Is(err, errUnreadable) {
				failureCount++
				continue
			}
			fresh := newMemory(&state.DecideCursor{})
			otlptest.CheckNoError(t, errors.Join(err, history.replayInto(fresh)))
			expected := history.describeMemory(fresh)
			history.describeMemory(follower).checkEqual(t, fmt.Sprintf("seed %d, cut %d: the follower", seed, cut), expected)
			history.describeMemory(owner).checkEqual(t, fmt.Sprintf("seed %d, cut %d: the owner", seed, cut), expected)
		}
		if openLogCount < 3 || continuedCount < commitCount/4 || failureCount == 0 || expiryCount < 3 {
			t.Errorf("seed %d: openLogCount=%d continuedCount=%d failureCount=%d expiryCount=%d, expected several of each",
				seed, openLogCount, continuedCount, failureCount, expiryCount)
		}
	}
}

func TestFollowerReloadsAfterDiscard(t *testing.T) {
	buildCursor := func(revision meta.Revision, indexedSince int64) *state.DecideCursor {
		cursor := &state.DecideCursor{IndexedSince: indexedSince}
		cursor.Revision = revision
		return cursor
	}
	for name, test := range map[string]struct {
		earlier, later *state.DecideCursor
		expected       bool
	}{
		"a commit":               {buildCursor(1, 5), buildCursor(2, 5), true},
		"a discard":              {buildCursor(1, 5), buildCursor(2, 0), false},
		"a discard and a commit": {buildCursor(1, 5), buildCursor(3, 9), false},
		"a second discard":       {buildCursor(2, 0), buildCursor(3, 0), false},
	} {
		if actual := isContinuation(test.earlier, test.later); actual != test.expected {
			t.Errorf("%s: isContinuation returned %t, expected %t", name, actual, test.expected)
		}
	}
}

// buildSteadyHistory returns the log of 26 minutes at spansPerSecond, with 10 minutes of lateness and a hold of 40 s.
// Its traces have about 25 spans, which arrive in runs of 3.
func buildSteadyHistory(t testing.TB, spansPerSecond, streamCount int) *logHistory {
	const flushSeconds, firstCut, lastCut = 10, 6000, 6000 + 26*60
	history, random := newLogHistory(streamCount), rand.New(rand.NewPCG(1, 2))
	history.snapshot.Settings.TraceMemory = time.Hour
	active := make([]otlp.TraceID, 1+spansPerSecond/40)
	var cuts []*state.Cut
	var digests []digest.Digest
	for cut := int64(firstCut); cut < lastCut; cut += flushSeconds {
		window := cut - cut%testWindowSeconds
		history.owner.watermark.ClosedBefore = window - 10*testWindowSeconds
		history.beginCut(cut)
		for _, record := range history.snapshot.Streams {
			for digests = digests[:0]; len(digests) < spansPerSecond*flushSeconds/streamCount; {
				id := &active[random.IntN(len(active))]
				if *id == (otlp.TraceID{}) || random.IntN(8) == 0 {
					binary.LittleEndian.PutUint64(id[:], random.Uint64())
				}
				for range 3 {
					digests = append(digests, digest.Digest{TraceID: *id, Hash: random.Uint64(), Window: window})
				}
			}
			history.applyDigests(t, record.ID, digests, 9)
		}
		history.commitCut(t)
		if cuts = append(cuts, history.recordCut()); len(cuts) > 4 {
			history.storeCut(cuts[len(cuts)-5])
		}
	}
	return history
}

func TestLoadSkipsSpansOfClosedWindows(t *testing.T) {
	history := buildSteadyHistory(t, 200, 2)
	skipping, complete := newMemory(&state.DecideCursor{}), newMemory(&state.DecideCursor{})
	otlptest.CheckNoError(t, history.replayInto(skipping))
	skippingBytes := history.readBytes.Swap(0)
	for _, entry := range history.logs {
		entry.Log = state.LogLayout{} // As release 0.4.0 wrote it.
	}
	otlptest.CheckNoError(t, history.replayInto(complete))
	history.describeMemory(skipping).checkEqual(t, "a load that skips spans", history.describeMemory(complete))
	if completeBytes := history.readBytes.Load(); skippingBytes > completeBytes*6/10 {
		t.Errorf("the load has read %d of %d bytes, expected at most 60%%", skippingBytes, completeBytes)
	}
}

func TestTakeoverCompletesEachWindowBeforeItsUse(t *testing.T) {
	history := buildSteadyHistory(t, 200, 2)
	expected, loaded := history.describeMemory(history.owner), history.loadForTakeover(t)
	for window := findFirstRecentWindow(history.snapshot); window >= loaded.watermark.ClosedBefore; window -= testWindowSeconds {
		history.readSkippedIdentities(t, loaded, window)
		isOldest := window == loaded.watermark.ClosedBefore
		if incomplete, exists := loaded.findLastIncompleteWindow(); exists == isOldest || exists && incomplete != window-testWindowSeconds {
			t.Fatalf("after window %d, findLastIncompleteWindow returned %d and %t", window, incomplete, exists)
		}
		if !maps.Equal(history.describeMemory(loaded).identities[window], expected.identities[window]) {
			t.Fatalf("window %d has other identities than the owner's", window)
		}
	}
	history.describeMemory(loaded).checkEqual(t, "a completed takeover", expected)
}

// BenchmarkLoad replays the log of a partition with 600 streams and 83,000 spans/s. It needs 5 GB of memory.
func BenchmarkLoad(b *testing.B) {
	history := buildSteadyHistory(b, 83_000, 600)
	history.owner = nil
	for _, benchmark := range []struct {
		name string
		load func() *memory
	}{
		{"until serving", func() *memory { return history.loadForTakeover(b) }},
		{"complete", func() *memory {
			loaded := newMemory(&state.DecideCursor{})
			otlptest.CheckNoError(b, history.replayInto(loaded))
			return loaded
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			history.readBytes.Store(0)
			identityCount := 0
			for b.Loop() {
				for _, set := range benchmark.load().identities {
					identityCount += set.count
				}
			}
			b.ReportMetric(float64(identityCount)/float64(b.N), "identities/op")
			b.ReportMetric(float64(history.readBytes.Load())/float64(b.N), "read-bytes/op")
		})
	}
}

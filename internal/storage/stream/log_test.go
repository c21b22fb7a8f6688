package stream

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// testRecordBytes is the size of every record of these tests. A commit of one record is padded to a page.
const testRecordBytes = 3500

func newEnvironment(scheduler platform.Scheduler, network transport.Network) *state.Environment {
	return &state.Environment{Scheduler: scheduler, Network: network, Logger: slog.New(slog.DiscardHandler)}
}

// testNode is a store on a simulated disk.
type testNode struct {
	*Store
	t       *testing.T
	world   *simulation.World
	network *simulation.Network
	address string
	process *simulation.Process
	disk    *simulation.Disk
}

// runNodes runs test in a simulation of count nodes.
func runNodes(t *testing.T, count int, test func(nodes []*testNode)) {
	t.Helper()
	world := simulation.NewWorld(1)
	network, nodes := simulation.NewNetwork(world), make([]*testNode, count)
	for index := range nodes {
		disk := simulation.NewDisk(world)
		nodes[index] = &testNode{t: t, world: world, network: network, address: fmt.Sprint(index), disk: disk}
		nodes[index].startProcess()
		defer func() { nodes[index].process.Kill() }()
	}
	world.Run(world.NewProcess(), func() { test(nodes) })
}

func runNode(t *testing.T, test func(*testNode)) {
	t.Helper()
	runNodes(t, 1, func(nodes []*testNode) { test(nodes[0]) })
}

func (node *testNode) startProcess() {
	node.process = node.world.NewProcess()
	environment := newEnvironment(node.process, node.network.Attach(node.process, node.address))
	node.Store = mustSucceed(OpenStore(environment, node.disk.Mount(node.process), nil))
}

// restartProcess restarts the node with only its synced data, after modify has changed that.
func (node *testNode) restartProcess(modify func(simulation.Image)) {
	node.process.Kill()
	image := node.disk.CaptureImage()
	if modify != nil {
		modify(image)
	}
	node.disk.Restore(image)
	node.startProcess()
}

func encodeTestRecord(id state.StreamID, index int) []byte {
	payload := bytes.Repeat([]byte{byte(id), byte(index)}, (testRecordBytes-recordHeaderBytes)/2)
	checksum := bindChecksum(crc32.Checksum(payload, codec.CRCTable), id, int64(index*testRecordBytes))
	return appendRecord(nil, payload, checksum)
}

func (node *testNode) startRecord(id state.StreamID, index int) (startedAppend, error) {
	return node.getOrCreateReplica(id, 1).startAppend(int64(index*testRecordBytes), encodeTestRecord(id, index))
}

// commitRecords appends the record with the given index to each of the streams, in one commit.
func (node *testNode) commitRecords(index int, ids ...state.StreamID) (err error) {
	var appends []startedAppend
	for _, id := range ids {
		appends = append(appends, mustSucceed(node.startRecord(id, index)))
	}
	for _, started := range appends {
		err = errors.Join(err, started.waitUntilDurable())
	}
	return err
}

// expectRecords checks which of a stream's first records are readable, and that each read reaches the next gap.
func (node *testNode) expectRecords(id state.StreamID, expectedIndexes ...int) {
	node.t.Helper()
	for index := range 5 {
		var expected []byte
		for next := index; slices.Contains(expectedIndexes, next); next++ {
			expected = append(expected, encodeTestRecord(id, next)...)
		}
		positions := Range{ID: id, Start: int64(index * testRecordBytes), End: math.MaxInt64}
		actual, err := node.getOrCreateReplica(id, 1).readRecords(positions, nil)
		if err != nil || !bytes.Equal(actual, expected) {
			node.t.Errorf("stream %d has %d bytes from record %d and the error %v, expected the records %v",
				id, len(actual), index, err, expectedIndexes)
		}
	}
}

func (node *testNode) expectFileCount(expected int) {
	node.t.Helper()
	mustSucceed(0, node.DeleteConsumedSegments())
	if actual := node.disk.ListPaths(); len(actual) != expected {
		node.t.Errorf("the files are %q, expected %d", actual, expected)
	}
}

func TestDamageLosesOnlyTheDamagedRecords(t *testing.T) {
	for name, testCase := range map[string]struct {
		// damage receives the extent of the second record of stream 1.
		damage                        func(data []byte, extent Extent) []byte
		expectedFirst, expectedSecond []int
	}{
		"none": {func(data []byte, _ Extent) []byte { return data }, []int{0, 1, 2}, []int{0, 1, 2}},
		"record": {func(data []byte, extent Extent) []byte {
			data[extent.Offset+100]++
			return data
		}, []int{0, 2}, []int{0, 1, 2}},
		"length in the header": {func(data []byte, extent Extent) []byte {
			data[extent.GetHeaderOffset()+25]++
			return data
		}, []int{0, 2}, []int{0, 1, 2}},
		"zeroed page": {func(data []byte, extent Extent) []byte {
			clear(data[extent.GetHeaderOffset():][:pageBytes])
			return data
		}, []int{0, 2}, []int{0, 2}},
		"torn commit": {func(data []byte, extent Extent) []byte {
			return data[:extent.GetNextHeaderOffset()+100]
		}, []int{0, 1}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, func(node *testNode) {
				for index := range 3 {
					mustSucceed(0, node.commitRecords(index, 1, 2))
				}
				node.restartProcess(func(image simulation.Image) {
					for path, data := range image {
						image[path] = testCase.damage(data, mustSucceed(ScanSegment(path, bytes.NewReader(data)))[2])
					}
				})
				node.expectFileCount(1)
				node.expectRecords(1, testCase.expectedFirst...)
				node.expectRecords(2, testCase.expectedSecond...)
			})
		})
	}
}

func TestSegmentsOfVersion1AreRead(t *testing.T) {
	runNode(t, func(node *testNode) {
		node.restartProcess(func(image simulation.Image) {
			for index := range 2 {
				name := fmt.Sprintf(version1NameFormat, 1, index*testRecordBytes)
				image[name] = slices.Concat(encodeTestRecord(1, index), encodeTestRecord(9, 0)) // With a stale record.
			}
		})
		node.expectRecords(1, 0, 1)
		node.replicas[1].applyReduction(testRecordBytes, testRecordBytes, 1, 1)
		node.expectFileCount(1)
		node.expectRecords(1, 1)
	})
}

func TestFileIsReusedOnceAllItsStreamsAreReduced(t *testing.T) {
	runNode(t, func(node *testNode) {
		mustSucceed(0, errors.Join(node.commitRecords(0, 1), node.commitRecords(0, 2)))
		node.replicas[1].applyReduction(testRecordBytes, testRecordBytes, 1, 1)
		node.expectFileCount(1)
		platform.Sleep(node.process, freeSegmentTTL)
		mustSucceed(0, node.commitRecords(1, 1))
		node.expectFileCount(2)
		node.expectRecords(2, 0)

		node.replicas[2].applyReduction(testRecordBytes, testRecordBytes, 1, 1)
		node.expectFileCount(2)
		platform.Sleep(node.process, segmentDuration)
		mustSucceed(0, node.commitRecords(2, 1))
		node.expectFileCount(2)
		node.restartProcess(nil)
		node.expectRecords(1, 1, 2)
		node.expectRecords(2) // Its extent is still in the file, with the marker of the earlier use.
	})
}

func TestFailedSyncFreezesOnlyTheStreamsOfItsCommit(t *testing.T) {
	runNode(t, func(node *testNode) {
		mustSucceed(0, node.commitRecords(0, 1, 2, 3))
		node.disk.FailingCount++
		if err := node.commitRecords(1, 1, 2); !errors.Is(err, syscall.EIO) {
			t.Errorf("the commit returned %v, expected %v", err, syscall.EIO)
		}
		node.disk.FailingCount--
		if _, err := node.startRecord(2, 1); !errors.Is(err, errFrozen) {
			t.Errorf("the repeated append returned %v, expected %v", err, errFrozen)
		}
		mustSucceed(0, node.commitRecords(1, 3))
		node.expectFileCount(2)
		node.restartProcess(nil)
		node.expectRecords(1, 0)
		node.expectRecords(3, 0, 1)
	})
}

// Record 0 is durable and record 1 is being written when each append begins.
func TestResultOfAppendToReplica(t *testing.T) {
	for name, testCase := range map[string]struct {
		index                         int
		isFrozenBefore, isFrozenAfter bool
		expectsSuccess                bool
		expectedIndexes               []int
	}{
		"repeated after its commit":   {index: 0, expectsSuccess: true, expectedIndexes: []int{0, 1}},
		"repeated during its commit":  {index: 1, expectsSuccess: true, expectedIndexes: []int{0, 1}},
		"beyond the durable end":      {index: 2, expectedIndexes: []int{0, 1}},
		"repeated after the freezing": {isFrozenBefore: true, expectsSuccess: true, expectedIndexes: []int{0}},
		"frozen before its start":     {index: 1, isFrozenBefore: true, expectedIndexes: []int{0}},
		"frozen during its commit":    {index: 1, isFrozenAfter: true, expectedIndexes: []int{0}},
	} {
		runNode(t, func(node *testNode) {
			mustSucceed(0, node.commitRecords(0, 1))
			running := mustSucceed(node.startRecord(1, 1))
			node.replicas[1].frozen = testCase.isFrozenBefore
			started, err := node.startRecord(1, testCase.index)
			if testCase.isFrozenAfter {
				node.replicas[1].freeze()
			}
			if err = errors.Join(err, started.waitUntilDurable()); (err == nil) != testCase.expectsSuccess {
				t.Errorf("%s: the error is %v, expected success=%t", name, err, testCase.expectsSuccess)
			}
			running.commit.finished.Wait(platform.NoTimeout)
			node.expectRecords(1, testCase.expectedIndexes...)
		})
	}
}

func TestOnlyTheLaggingStreamCountsAsPinning(t *testing.T) {
	runNode(t, func(node *testNode) {
		for index := range 4 {
			mustSucceed(0, node.commitRecords(index, 1, 2, 3, 4))
			platform.Sleep(node.process, segmentDuration)
		}
		expectPinning := func(minLimitBytes int64, expected ...*replica) {
			t.Helper()
			actual := node.log.listPinningReplicas(node.listReplicas(), minLimitBytes)
			if !slices.Equal(actual, expected) {
				t.Errorf("the pinning replicas are %v, expected %v", actual, expected)
			}
		}
		expectPinning(0)
		for _, reduced := range node.listReplicas()[1:] {
			reduced.applyReduction(3*testRecordBytes, 3*testRecordBytes, 1, 1)
		}
		expectPinning(0, node.replicas[1])
		expectPinning(16 * testRecordBytes)
	})
}

package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
)

// faultType describes one way to break a cluster. inject returns once it has ended the fault.
type faultType struct {
	name string
	// role is a role of the targets. With anyRole the schedule draws one.
	role string
	// extraTargetCount is the number of targets after the first.
	extraTargetCount int
	needsNamespace   bool
	// canOverlap allows faults on other nodes at the same time. Those are the types with isSecondary.
	canOverlap, isSecondary bool
	// stopsSealing is set if the fault removes the quorum, and stopsIngest if it also stops all collectors.
	stopsSealing, stopsIngest bool
	inject                    func(*fault)
}

var faultTypes = []*faultType{
	{name: "kill", canOverlap: true, isSecondary: true, inject: (*fault).killTargets},
	{name: "empty_disk", canOverlap: true, inject: (*fault).emptyDisk},
	{name: "scale_collector", role: roleCollector, inject: (*fault).scaleUpAndDown},
	{name: "quorum_kill", role: roleMeta, extraTargetCount: 1, stopsSealing: true, inject: (*fault).killTargets},
	{name: "pause", canOverlap: true, isSecondary: true, inject: (*fault).pauseTargets},
	{name: "corrupt_streams", role: roleCollector, canOverlap: true, inject: func(fault *fault) { fault.corruptFiles("streams") }},
	{name: "kill_all", stopsSealing: true, stopsIngest: true, inject: (*fault).killAllNodes},
	{name: "remove_lost_node", inject: (*fault).removeLostNode},
	{name: "partition_two_way", needsNamespace: true, canOverlap: true, isSecondary: true, inject: (*fault).partitionBothWays},
	{name: "roll_back_disk", canOverlap: true, inject: (*fault).rollBackDisk},
	{name: "scale_worker", role: roleWorker, inject: (*fault).scaleUpAndDown},
	{name: "quorum_pause", role: roleMeta, extraTargetCount: 1, stopsSealing: true, inject: (*fault).pauseTargets},
	{name: "partition_one_way", needsNamespace: true, canOverlap: true, isSecondary: true, inject: (*fault).partitionOneWay},
	{name: "corrupt_objects", role: roleWorker, canOverlap: true, inject: func(fault *fault) { fault.corruptFiles("objects") }},
	{name: "rolling_restart", inject: (*fault).restartEachNode},
	{name: "remove_without_quorum", role: roleMeta, extraTargetCount: 1, stopsSealing: true, inject: (*fault).removeLostNode},
	{name: "clock_step", canOverlap: true, isSecondary: true, inject: (*fault).stepClock},
	{name: "corrupt_etcd", role: roleMeta, canOverlap: true, inject: func(fault *fault) { fault.corruptFiles("meta") }},
	{name: "scale_meta", role: roleMeta, inject: (*fault).scaleUpAndDown},
	{name: "quorum_partition", needsNamespace: true, stopsSealing: true, inject: (*fault).partitionEtcdPeers},
	{name: "partition_link", extraTargetCount: 1, needsNamespace: true, canOverlap: true, inject: (*fault).partitionLink},
}

// fault is one injection of a faultType.
type fault struct {
	*cluster
	*faultType
	targets []*node
	random  *rand.Rand
	// waitForEnd returns when a fault that has a duration should end.
	waitForEnd func()
}

func (fault *fault) String() string {
	var ids []string
	for _, target := range fault.targets {
		ids = append(ids, target.id)
	}
	return fmt.Sprintf("%s(%s)", fault.name, strings.Join(ids, ","))
}

func (fault *fault) killTargets() {
	fault.stopNodes(syscall.SIGKILL, fault.targets...)
	fault.waitForEnd()
	fault.startNodes(fault.targets...)
}

func (fault *fault) pauseTargets() {
	fault.signalNodes(syscall.SIGSTOP, fault.targets...)
	fault.waitForEnd()
	fault.signalNodes(syscall.SIGCONT, fault.targets...)
}

// killAllNodes also empties the target's disk in half of the cases.
func (fault *fault) killAllNodes() {
	nodes := fault.listNodes(anyRole)
	fault.stopNodes(syscall.SIGKILL, nodes...)
	if fault.random.IntN(2) == 0 {
		fault.logEvent("emptying the disk of %s", fault.targets[0].id)
		fault.requireNoError(os.RemoveAll(fault.targets[0].dataDirectory))
	}
	for _, index := range fault.random.Perm(len(nodes)) {
		fault.sleepFor(drawDuration(fault.random, 0, time.Second))
		fault.startNodes(nodes[index])
	}
}

func (fault *fault) restartEachNode() {
	nodes := fault.listNodes(anyRole)
	for _, index := range fault.random.Perm(len(nodes)) {
		fault.stopNodes(syscall.SIGTERM, nodes[index])
		fault.startNodes(nodes[index])
		fault.waitUntilRedundant()
	}
}

func (fault *fault) partitionBothWays() {
	nodes := fault.listNodes(anyRole)
	fault.dropPackets(append(selectPackets(fault.targets, nodes, ""), selectPackets(nodes, fault.targets, "")...), fault.waitForEnd)
}

// partitionOneWay drops the packets from or to the target. In half of the cases it drops only those to
// listening ports, so that connections opened from the other side still work.
func (fault *fault) partitionOneWay() {
	sources, destinations := fault.targets, fault.listNodes(anyRole)
	if fault.random.IntN(2) == 0 {
		sources, destinations = destinations, sources
	}
	condition := drawElement(fault.random, []string{"", fmt.Sprintf("dport %d-%d", fault.basePort, fault.basePort+metaPortOffset+2)})
	selectors := selectPackets(sources, destinations, condition)
	fault.logEvent("dropping packets by %d rules such as %q", len(selectors), selectors[:2])
	fault.dropPackets(selectors, fault.waitForEnd)
}

func (fault *fault) partitionLink() {
	fault.dropPackets(selectPackets(fault.targets, fault.targets, ""), fault.waitForEnd)
}

func (fault *fault) partitionEtcdPeers() {
	members := fault.listNodes(roleMeta)
	fault.dropPackets(selectPackets(members, members, fmt.Sprint("sport ", fault.basePort+metaPortOffset+1)), func() {
		fault.waitForEnd()
		if _, err := fault.fetchStatus(fault.listNodes(roleQuery)[0]); err == nil {
			fault.t.Error("the status request succeeded, expected the partition to remove the quorum")
		}
	})
}

func (fault *fault) stepClock() {
	offset := drawElement(fault.random, []time.Duration{20 * time.Second, 15 * time.Minute, 48 * time.Hour}) * drawElement(fault.random, []time.Duration{-1, 1})
	fault.logEvent("stepping the clock of %s by %s", fault.targets[0].id, offset)
	path := filepath.Join(fault.targets[0].dataDirectory+failpoint.DirectorySuffix, failpoint.ClockOffsetFile)
	fault.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), platform.ReplaceFile(path, []byte(offset.String()))))
	fault.waitForEnd()
	fault.requireNoError(os.Remove(path))
}

// restartWithDamage kills the target, calls damage with its data directory, and starts it within 3 s.
func (fault *fault) restartWithDamage(damage func(dataDirectory string) error) {
	fault.stopNodes(syscall.SIGKILL, fault.targets...)
	fault.requireNoError(damage(fault.targets[0].dataDirectory))
	fault.sleepFor(drawDuration(fault.random, 0, 3*time.Second))
	fault.startNodes(fault.targets...)
}

func (fault *fault) emptyDisk() { fault.restartWithDamage(os.RemoveAll) }

func (fault *fault) rollBackDisk() {
	snapshotDirectory := fault.targets[0].dataDirectory + ".snapshot"
	fault.signalNodes(syscall.SIGSTOP, fault.targets...)
	fault.sleepFor(pollInterval) // System calls in progress finish before the copy.
	fault.requireNoError(runCommand(fault.ctx, "cp", "-a", fault.targets[0].dataDirectory, snapshotDirectory))
	fault.signalNodes(syscall.SIGCONT, fault.targets...)
	fault.sleepFor(drawDuration(fault.random, 3*time.Second, 15*time.Second))
	fault.restartWithDamage(func(dataDirectory string) error {
		return errors.Join(os.RemoveAll(dataDirectory), os.Rename(snapshotDirectory, dataDirectory))
	})
}

// corruptFiles damages every file under subdirectory that holds data.
func (fault *fault) corruptFiles(subdirectory string) {
	random := deriveRandom(fault.random) // The number of files must not affect later draws.
	fault.restartWithDamage(func(dataDirectory string) error {
		fileCount := 0
		err := filepath.WalkDir(filepath.Join(dataDirectory, subdirectory), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			// Preallocated space at the end holds no data.
			usedLength := len(bytes.TrimRight(data, "\x00"))
			if err != nil || usedLength == 0 {
				return err
			}
			fileCount++
			switch offset := random.IntN(usedLength); random.IntN(4) {
			case 0:
				data = data[:offset]
			case 1:
				clear(data[offset:min(offset+4096, usedLength)])
			default:
				data[offset] ^= 1 << random.IntN(8)
			}
			return os.WriteFile(path, data, 0o600)
		})
		fault.logEvent("corrupted %d files in %s of %s", fileCount, subdirectory, fault.targets[0].id)
		return err
	})
}

// scaleUpAndDown adds a node with the target's roles, and then drains and removes the target.
func (fault *fault) scaleUpAndDown() {
	target := fault.targets[0]
	fault.startNodes(fault.addNode(target.roles))
	fault.waitUntilRedundant()
	fault.runNodeCommand("drain", target)
	fault.stopNodes(syscall.SIGTERM, target)
	fault.deleteNode(target)
	fault.runNodeCommand("remove", target)
}

// removeLostNode kills the targets, restarts all but the first, and replaces the first without a drain.
func (fault *fault) removeLostNode() {
	lost := fault.targets[0]
	fault.stopNodes(syscall.SIGKILL, fault.targets...)
	fault.startNodes(fault.targets[1:]...)
	fault.deleteNode(lost)
	flags := []string{"--disk-lost", fault.formatJoinFlag()}
	if len(fault.targets) > 1 {
		flags = append(flags, "--replicas-intact")
	}
	fault.runNodeCommand("remove", lost, flags...)
	fault.startNodes(fault.addNode(lost.roles))
}

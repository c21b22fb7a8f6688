package faults

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	metadataPollInterval = 2 * time.Second
	// maxCompactionDelay is the time by which a cluster without a bucket has compacted its first 5-minute period.
	maxCompactionDelay = 7 * time.Minute
)

// variant is the optional features of one cluster.
type variant struct{ usesBucket, finalizesStreams, changesRules, forwardsOverGRPC bool }

func selectVariant(seed int) variant {
	if !*checksInterfaces {
		return variant{}
	}
	return variant{usesBucket: seed&1 != 0, finalizesStreams: seed&2 != 0, changesRules: seed&4 != 0, forwardsOverGRPC: seed&8 != 0}
}

func (variant variant) listNodeFlags() (flags []string) {
	if variant.finalizesStreams {
		flags = append(flags, "--max-close-bytes=0")
	}
	if *initialPartitionCount > 0 {
		flags = append(flags, fmt.Sprint("--partitions=", *initialPartitionCount))
	}
	return flags
}

func (variant variant) requiresCheck(check string) bool {
	return (check != "rule_change" || variant.changesRules) && (check != "redundancy" || variant.finalizesStreams)
}

// coverage holds the metadata keys that prove that a code path has run. Clients cannot observe these paths.
type coverage struct{ finalizedStreams, compactedObjects map[string]bool }

func newCoverage() coverage { return coverage{map[string]bool{}, map[string]bool{}} }

// readCoverage returns no keys if the metadata is unavailable.
func (cluster *cluster) readCoverage() coverage {
	current := newCoverage()
	entries, _ := cluster.readMetadata()
	for _, entry := range entries {
		if strings.HasPrefix(entry.Key, state.KindStream.FormatName("").Key()) {
			stream, err := state.Decode[state.Stream](entry)
			if cluster.requireNoError(err); stream.State == state.StreamFinalized {
				current.finalizedStreams[entry.Key] = true
			}
		} else if strings.HasPrefix(entry.Key, state.ObjectPrefix) && strings.Contains(entry.Key, string(state.KindCompact.FormatName(""))) {
			current.compactedObjects[entry.Key] = true
		}
	}
	return current
}

func (record *interfaceRecord) pollCoverage(cluster *cluster, server *node, total coverage) {
	before := cluster.readCoverage()
	maps.Copy(total.compactedObjects, before.compactedObjects)
	if maps.Copy(total.finalizedStreams, before.finalizedStreams); len(before.finalizedStreams) == 0 {
		return
	}
	status, err := cluster.fetchStatus(server)
	after := slices.Collect(maps.Keys(cluster.readCoverage().finalizedStreams))
	if err == nil && slices.ContainsFunc(after, func(key string) bool { return before.finalizedStreams[key] }) {
		appendLocked(record, &record.finalizedStatuses, status)
	}
}

// startOperations starts the backups, rule changes and bucket outages that accompany the faults.
// stop also checks that each path of the variant has run.
func (record *interfaceRecord) startOperations(cluster *cluster) (stop func()) {
	if !*checksInterfaces {
		return func() {}
	}
	start, total := time.Now(), newCoverage()
	stops := []func(){cluster.startLoop(metadataPollInterval, func(server *node) { record.pollCoverage(cluster, server, total) })}
	if record.usesBucket {
		stops = append(stops, record.bucket.startOutages(cluster))
	}
	if record.changesRules {
		stops = append(stops, cluster.startLoop(ruleChangeInterval, func(server *node) { record.changeRules(cluster, server) }))
	}
	stops = append(stops, cluster.startLoop(backupInterval, func(server *node) { record.backup.updateBackup(cluster, server) }))
	return func() {
		for _, stopLoop := range stops {
			stopLoop()
		}
		checkCount := func(name string, count int, isRequired bool) {
			if cluster.logEvent("coverage: %d %s", count, name); isRequired && count == 0 {
				cluster.t.Errorf("no %s during the faults, expected at least one", name)
			}
		}
		checkCount("finalized streams", len(total.finalizedStreams), record.finalizesStreams)
		checkCount("compacted objects", len(total.compactedObjects), record.usesBucket || time.Since(start) > maxCompactionDelay)
		checkCount("failed bucket requests", int(record.bucket.failedRequestCount.Load()), record.usesBucket)
		checkCount("rule changes", len(record.ruleChanges), record.changesRules)
		checkCount("backups", record.backup.generationCount, true)
		checkCount("failed backups", record.backup.failureCount, false)
	}
}

package scalerun

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	// The default workload keeps one trace per spansPerKeptTrace. Its archive has shards and pages of that many traces.
	spansPerKeptTrace             = 182
	tracesPerShard, tracesPerPage = 4 << 20, 256
	// Compaction does not merge the shards of a commit that has at least minShardCount.
	minShardCount = 2
)

// ArchivePreloadOptions is the command line that adds an archive to the partitions of one running worker.
type ArchivePreloadOptions struct {
	MetadataOptions
	Worker         string        `required:"" placeholder:"ID" help:"The worker, which must run on this machine."`
	DataDir        string        `required:"" placeholder:"DIRECTORY" help:"Its data directory."`
	SpanRate       int           `default:"2000000" help:"The spans per second of the whole cluster's history."`
	TraceRetention time.Duration `default:"336h" help:"The time that the archive covers. It should be the workers' --trace-retention."`
}

// ArchivePreload counts the added objects, and their bytes.
type ArchivePreload struct{ ObjectCount, ByteCount int }

func (preload ArchivePreload) String() string {
	return fmt.Sprintf("added %d archive objects with %d bytes, which their second holders now copy", preload.ObjectCount, preload.ByteCount)
}

// buildArchiveShards returns the shards of one day. Their filters and indexes, which their holders search, have their real size,
// but each page has only one row, which no trace matches.
func buildArchiveShards(traceCount int) (shards [][]byte) {
	shardCount := max((traceCount+tracesPerShard-1)/tracesPerShard, minShardCount)
	pageCount, key := uint64(traceCount/shardCount/tracesPerPage+1), make([]byte, 16)
	for shardIndex := range uint64(shardCount) {
		writer := sortedtable.NewWriter(sortedtable.Options{PageBytes: 1})
		for pageIndex := range pageCount {
			binary.BigEndian.PutUint64(key, math.MaxUint64/(uint64(shardCount)*pageCount)*(shardIndex*pageCount+pageIndex+1))
			writer.Add(key, nil)
			for range tracesPerPage {
				binary.BigEndian.PutUint64(key[8:], rand.Uint64())
				writer.AddFilterKey(key)
			}
		}
		shards = append(shards, writer.Finish())
	}
	return shards
}

// findSecondHolder returns the worker after the one with the ID that is in another zone, or else the next one.
func findSecondHolder(workers []*state.Worker, id string) (string, error) {
	index := slices.IndexFunc(workers, func(worker *state.Worker) bool { return worker.ID == id })
	if index < 0 || len(workers) < 2 {
		return "", fmt.Errorf("the cluster has %d workers, expected %q and another", len(workers), id)
	}
	others := slices.Concat(workers[index+1:], workers[:index])
	return others[max(slices.IndexFunc(others, func(other *state.Worker) bool { return other.Zone != workers[index].Zone }), 0)].ID, nil
}

// PreloadArchive writes the first copy of each object into the worker's directory. The cluster repairs the second.
func PreloadArchive(options *ArchivePreloadOptions) (preload ArchivePreload, err error) {
	store, settings, err := options.openMetadata()
	if err != nil {
		return preload, err
	}
	defer store.Close()
	snapshot, err := state.NewReader(store, *settings).Read(state.KindNode.Range(), state.CoordinatorRecord.Range())
	if err != nil {
		return preload, err
	}
	secondHolder, err := findSecondHolder(snapshot.BuildView().Workers, options.Worker)
	if err != nil || options.SpanRate <= 0 {
		return preload, errors.Join(err, fmt.Errorf("expected a worker of the cluster and a positive span rate, which is %d", options.SpanRate))
	}
	const day = 24 * time.Hour
	shards, now := buildArchiveShards(int(day.Seconds())*options.SpanRate/spansPerKeptTrace/settings.PartitionCount), time.Now()
	for partition, owner := range snapshot.Coordinator.Assignments {
		if owner != options.Worker {
			continue
		}
		for age := time.Hour; age < options.TraceRetention-preloadMargin; age += day {
			entry := state.Object{Holders: []string{owner, secondHolder}, CreatedAt: now.Add(-age).Unix()}
			entry.MinTime, entry.MaxTime = now.Add(-age-day).Unix(), entry.CreatedAt
			// The guard's record never exists, so the files are not garbage before their commit.
			guard := state.Guard{Record: state.RecordName(fmt.Sprint("preload-", int(age/day)))}
			var writes []meta.Write
			for index, shard := range shards {
				name := state.FormatObjectName(state.CollectionArchive.SelectPartition(partition), guard, uint64(index))
				if err := writeObjectFile(options.DataDir, name, shard); err != nil {
					return preload, err
				}
				entry.Size, preload.ObjectCount, preload.ByteCount = int64(len(shard)), preload.ObjectCount+1, preload.ByteCount+len(shard)
				writes = append(writes, meta.Write{Key: state.ObjectPrefix + name, Value: state.Encode(entry)})
			}
			if _, err := store.Commit(nil, writes); err != nil {
				return preload, fmt.Errorf("add the archive of partition %d: %w", partition, err)
			}
		}
		if err := rewriteCompactCursor(store, partition); err != nil {
			return preload, err
		}
	}
	return preload, nil
}

func writeObjectFile(dataDirectory, name string, data []byte) error {
	temporaryPath := filepath.Join(dataDirectory, "preload.tmp")
	if err := os.WriteFile(temporaryPath, slices.Concat(data, object.EncodeChecksums(name, data)), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, filepath.Join(dataDirectory, roles.ObjectDirectory, object.FormatFileName(name)))
}

// rewriteCompactCursor makes the partition's decide list its archive again. A conflicting commit has the same effect.
func rewriteCompactCursor(store meta.Store, partition int) error {
	cursor := meta.Entry{Key: state.KindCompact.FormatName(partition).Key(), Value: state.Encode(state.CompactCursor{})}
	entries, _, err := store.Read(meta.SelectKey(cursor.Key))
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		cursor = entries[0]
	}
	_, err = store.Commit([]meta.Condition{{Key: cursor.Key, Revision: cursor.Revision}}, []meta.Write{{Key: cursor.Key, Value: cursor.Value}})
	if errors.Is(err, meta.ErrConflict) {
		return nil
	}
	return err
}

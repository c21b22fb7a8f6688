package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/failpoint"
	"github.com/spanfold/spanfold/internal/platform"
)

// directoryNameFormat names an etcd data directory by generation, a random number and the format version.
const directoryNameFormat = "etcd-%d-%x-v1"

const damagedDirectoryName = "damaged"

var errDamaged = errors.New("the metadata directory is damaged")

func formatDirectoryName(generation int64) string {
	return fmt.Sprintf(directoryNameFormat, generation, rand.Uint64())
}

// logPosition is the end of a log. The zero value means that there is no log.
type logPosition struct {
	Generation int64  `json:"generation"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`

	directoryName string
}

func (position logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(position.Generation, other.Generation), cmp.Compare(position.Term, other.Term), cmp.Compare(position.Index, other.Index))
}

// commitWholeLog marks every entry of a directory's log as committed, and returns its end. The saved
// commit index is not synced, so it may be behind entries that were acknowledged. No member votes
// from the directory again, so this cannot affect a running cluster.
func commitWholeLog(dataDirectory string) (position logPosition, err error) {
	logger, logDirectory := zap.NewNop(), datadir.ToWALDir(dataDirectory)
	wal.Repair(logger, logDirectory) // It truncates a torn last record. Other damage fails below.
	snapshots, err := wal.ValidSnapshotEntries(logger, logDirectory)
	if err != nil || len(snapshots) == 0 {
		return logPosition{}, err
	}
	start := snapshots[len(snapshots)-1]
	log, err := wal.Open(logger, logDirectory, start)
	if err != nil {
		return logPosition{}, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return logPosition{}, err
	}
	position = logPosition{Term: start.GetTerm(), Index: start.GetIndex()}
	if len(entries) > 0 {
		position = logPosition{Term: entries[len(entries)-1].GetTerm(), Index: entries[len(entries)-1].GetIndex()}
	}
	committed := &raftpb.HardState{Term: new(max(state.GetTerm(), position.Term)), Vote: new(state.GetVote()), Commit: new(position.Index)}
	return position, log.Save(committed, nil)
}

// listDirectories returns the etcd data directories, with their generation.
func (member *Member) listDirectories() ([]logPosition, error) {
	entries, err := os.ReadDir(member.options.Directory)
	var directories []logPosition
	for _, entry := range entries {
		directory := logPosition{directoryName: entry.Name()}
		if _, err := fmt.Sscanf(entry.Name(), directoryNameFormat, &directory.Generation, new(uint64)); err == nil {
			directories = append(directories, directory)
		}
	}
	return directories, err
}

func (member *Member) deleteOtherDirectories(keptName string) {
	directories, err := member.listDirectories()
	for _, directory := range directories {
		if directory.directoryName != keptName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(member.options.Directory, directory.directoryName)))
		}
	}
	if err != nil {
		member.options.Logger.Warn("could not delete an old metadata directory", "error", err)
	}
}

// quarantineDirectory excludes a directory from recoveries, and keeps it for the operator.
func (member *Member) quarantineDirectory(directoryName string, cause error) error {
	target := filepath.Join(member.options.Directory, damagedDirectoryName)
	member.options.Logger.Error("a metadata directory is damaged", "moved_to", target, "error", cause)
	return errors.Join(os.RemoveAll(target), os.Rename(filepath.Join(member.options.Directory, directoryName), target))
}

// findBestLog returns the most advanced local log, and deletes the others.
func (member *Member) findBestLog() (logPosition, error) {
	directories, err := member.listDirectories()
	if err != nil {
		return logPosition{}, err
	}
	positions := []logPosition{{}}
	for _, directory := range directories {
		path := filepath.Join(member.options.Directory, directory.directoryName)
		if !wal.Exist(datadir.ToWALDir(path)) {
			continue
		}
		end, err := commitWholeLog(path)
		if _, isSystemError := errors.AsType[*os.PathError](err); err != nil && !isSystemError {
			end, err = logPosition{}, member.quarantineDirectory(directory.directoryName, err)
		}
		if err != nil {
			return logPosition{}, err
		}
		if directory.Term, directory.Index = end.Term, end.Index; end.Index > 0 {
			positions = append(positions, directory)
		}
	}
	best := slices.MaxFunc(positions, logPosition.compare)
	member.deleteOtherDirectories(best.directoryName)
	return best, nil
}

// applyWholeLog brings a directory's database up to the end of its log. All other members have stopped.
func (member *Member) applyWholeLog(ctx context.Context, source logPosition) error {
	config := member.buildConfig(source.directoryName)
	// The directory may be a copy, whose peers are running and would accept this server as the member
	// that it was copied from. No certificate has this name, so no request reaches them.
	config.PeerTLSInfo.InsecureSkipVerify, config.PeerTLSInfo.ServerName = false, "replay.invalid"
	config.ListenPeerUrls[0].Host = "127.0.0.1:0"
	if err := verifyDatabase(datadir.ToBackendFileName(config.Dir)); err != nil {
		return err
	}
	replaying, err := startServer(config, source.Generation)
	if err != nil {
		return err
	}
	err = replaying.waitUntil(ctx, startTimeout, func() error {
		if applied := replaying.Server.AppliedIndex(); applied < source.Index {
			return fmt.Errorf("etcd has applied %d of %d log entries", applied, source.Index)
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer replaying.stop()
	_, err = replaying.verifyValues(ctx, nil, math.MaxInt)
	return err
}

// startGeneration starts a cluster of one member with the state at the end of source, or with no
// state if there is no log. Keys keep their revisions. etcd's cluster ID is new, which fences the old one.
func (member *Member) startGeneration(ctx context.Context, source logPosition) (*server, error) {
	directoryName := formatDirectoryName(source.Generation + 1)
	config := member.buildConfig(directoryName)
	member.options.Logger.Info("starting a metadata generation", "generation", source.Generation+1, "last_term", source.Term, "last_index", source.Index)
	if source.Index > 0 {
		if err := member.applyWholeLog(ctx, source); errors.Is(err, errDamaged) {
			return nil, errors.Join(err, member.quarantineDirectory(source.directoryName, err))
		} else if err != nil {
			return nil, err
		}
		failpoint.Reach(failpoint.MetaLogApplied)
		// The directory gets its generation's name only once it is complete.
		temporaryPath := filepath.Join(member.options.Directory, "restoring")
		err := errors.Join(os.RemoveAll(temporaryPath), snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
			SnapshotPath: datadir.ToBackendFileName(filepath.Join(member.options.Directory, source.directoryName)), SkipHashCheck: true,
			Name: config.Name, OutputDataDir: temporaryPath, PeerURLs: []string{formatPeerURL(config.Name).String()},
			InitialCluster: config.InitialCluster, InitialClusterToken: config.InitialClusterToken,
		}))
		if err == nil {
			err = platform.RenameDurably(temporaryPath, config.Dir)
		}
		if err != nil {
			return nil, fmt.Errorf("copy the metadata to a new generation: %w", err)
		}
	}
	failpoint.Reach(failpoint.MetaGenerationWritten)
	started, err := startServer(config, source.Generation+1)
	if err != nil {
		return nil, err
	}
	member.deleteOtherDirectories(directoryName)
	return started, started.waitUntil(ctx, startTimeout, started.checkReady)
}

package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

// temporaryDirectoryName holds an incomplete copy, or a directory that is being deleted. No server runs in it.
const temporaryDirectoryName = "restoring"

// commitWholeLog marks every entry of the log's valid prefix as committed. The saved commit index is not synced,
// so it may be behind entries that were acknowledged. No member votes from the directory again.
//
// It discards what follows the prefix: unused space, a torn write that was never acknowledged, or
// damaged records that decideRecovery has proved unnecessary or whose loss an operator has accepted.
func commitWholeLog(summary *logSummary) (err error) {
	for _, path := range slices.Backward(summary.invalidPaths) {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	if err := os.Truncate(summary.tailPath, summary.tailOffset); err != nil {
		return err
	}
	start := &walpb.Snapshot{Term: new(summary.start.Term), Index: new(summary.start.Index)}
	log, err := wal.Open(zap.NewNop(), filepath.Dir(summary.tailPath), start)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	_, state, _, err := log.ReadAll()
	if err != nil {
		return classifyReadError(err)
	}
	term := max(state.GetTerm(), summary.end.Term)
	return log.Save(&raftpb.HardState{Term: new(term), Vote: new(state.GetVote()), Commit: new(summary.end.Index)}, nil)
}

// applyWholeLog brings a directory's database up to the end of its log. All other members have stopped.
func (member *Member) applyWholeLog(ctx context.Context, source *logDirectory) error {
	if err := commitWholeLog(source.log); err != nil {
		return err
	}
	config := member.buildConfig(filepath.Base(source.path))
	// The directory may be a copy, whose peers are running and would accept this server as the member
	// that it was copied from. No certificate has this name, so no request reaches them.
	config.PeerTLSInfo.InsecureSkipVerify, config.PeerTLSInfo.ServerName = false, "replay.invalid"
	config.ListenPeerUrls[0].Host = "127.0.0.1:0"
	replaying, err := startServer(config, source.generation)
	if err != nil {
		return err
	}
	err = replaying.waitUntil(ctx, startTimeout, func() error {
		if applied := replaying.Server.AppliedIndex(); applied < source.report.Index {
			return fmt.Errorf("etcd has applied %d of %d log entries", applied, source.report.Index)
		}
		return nil
	})
	if err == nil {
		replaying.stop()
	}
	return err
}

// copyGeneration writes the directory of config with the state at the end of source.
func (member *Member) copyGeneration(
	ctx context.Context, source *logDirectory, config *embed.Config, plan recoveryPlan,
) error {
	err := member.applyWholeLog(ctx, source)
	source.excludeIfDamaged(err)
	if !errors.Is(err, errDamaged) {
		delete(member.inspected, source.path) // The log has grown.
	}
	if err != nil {
		return fmt.Errorf("apply the log in %s: %w", source.path, err)
	}
	failpoint.Reach(failpoint.MetaLogApplied)
	// The directory gets its generation's name only once it is complete.
	restore := snapshot.RestoreConfig{
		SnapshotPath: datadir.ToBackendFileName(source.path), SkipHashCheck: true,
		OutputDataDir: filepath.Join(member.options.Directory, temporaryDirectoryName),
		Name:          config.Name, PeerURLs: []string{formatPeerURL(config.Name).String()},
		InitialCluster: config.InitialCluster, InitialClusterToken: config.InitialClusterToken,
	}
	if plan.mayLoseWrites {
		restore.RevisionBump, restore.MarkCompacted = meta.LossRevisionStep, true
	}
	if err := snapshot.NewV3(member.newEtcdLogger()).Restore(restore); err != nil {
		err = fmt.Errorf("copy the metadata to a new generation: %w", err)
		return errors.Join(err, os.RemoveAll(restore.OutputDataDir))
	}
	// After an accepted loss the source must not count again: commitWholeLog has removed the evidence of its damage.
	if !plan.mayLoseWrites {
		if err := markProvisional(restore.OutputDataDir); err != nil {
			return err
		}
	}
	return platform.RenameDurably(restore.OutputDataDir, config.Dir)
}

// prepareSource returns the verified directory with the highest log, or nil if the member
// has no log, and the size of its database file.
func (member *Member) prepareSource() (source *logDirectory, databaseBytes int64, err error) {
	directories, err := member.inspectDirectories()
	if err != nil || len(directories) == 0 || directories[0].report.Index == 0 {
		return nil, 0, err
	}
	source = directories[0]
	if err := source.verifyDatabase(); err != nil {
		return nil, 0, err
	}
	info, err := os.Stat(source.databasePath)
	if err != nil {
		return nil, 0, err
	}
	return source, info.Size(), nil
}

// startGeneration starts a cluster of one member with the state at the position that the member reported, which is
// zero for a new cluster. Keys keep their revisions. etcd's cluster ID is new, which fences the old one.
func (member *Member) startGeneration(ctx context.Context, reported logPosition, plan recoveryPlan) (*server, error) {
	source, databaseBytes, err := member.prepareSource()
	if err != nil {
		return nil, err
	}
	if reported.Index > 0 && (source == nil || source.report.logPosition != reported) {
		return nil, fmt.Errorf("the log that ended at %+v has disappeared from %s", reported, member.options.Directory)
	}
	if err := member.checkSpaceForDirectory(databaseBytes); err != nil {
		return nil, err
	}
	if err := member.reserve.releaseBytes(databaseBytes + directoryOverheadBytes); err != nil {
		return nil, err
	}
	if err := reserveGeneration(member.options.Directory, plan.generation); err != nil {
		return nil, err
	}
	member.options.Logger.Info("starting a metadata generation", "generation", plan.generation,
		"last_term", reported.Term, "last_index", reported.Index, "may_lose_writes", plan.mayLoseWrites)
	config := member.buildConfig(formatDirectoryName(plan.generation))
	if source != nil {
		if err := member.copyGeneration(ctx, source, config, plan); err != nil {
			return nil, err
		}
	}
	failpoint.Reach(failpoint.MetaGenerationWritten)
	started, err := startServer(config, plan.generation)
	if err != nil {
		return nil, err
	}
	if _, err := started.verifyInitialState(ctx); err != nil {
		started.stop()
		return nil, err
	}
	started.secondAddress = plan.secondAddress
	return started, started.waitUntil(ctx, startTimeout, func() error {
		if err := started.checkReady(); err != nil || member.options.Cluster.ID() != 0 {
			return err
		}
		// The ID follows the log, so that an ID without any log proves a loss, not an interrupted creation.
		return member.options.Cluster.AdoptID(clusterid.ID(max(rand.Uint64(), 1)))
	})
}

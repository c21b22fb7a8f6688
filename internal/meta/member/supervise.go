package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// superviseServer returns when the server must stop.
func (member *Member) superviseServer(ctx context.Context, running *server) error {
	if err := member.roster.clearAwaitedNodes(); err != nil {
		return err
	}
	nextQuorumCheckTime, lastVerificationTime := time.Now().Add(quorumTimeout), time.Now()
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maintenance.Go(func() { running.verifyAfterAdmissions(ctx) })
	maintenance.Go(func() { running.syncProbe.measureSyncs(ctx, running.Server.Cfg.DataDir) })
	maintenance.Go(func() { member.restartAfterApplyStall(ctx, running) })
	var nextVerifiedKey []byte
	var nextReclaimTime, nextReserveLogTime time.Time
	for ctx.Err() == nil {
		if err := member.checkClaim(); err != nil {
			return err
		}
		interval := retryInterval
		if running.clients == nil {
			interval = retryInterval / 4
			if err := member.serveIfReplicated(ctx, running); err != nil {
				return err
			}
			if running.clients != nil {
				maintenance.Go(func() { member.maintainVoters(ctx, running) })
			}
		}
		member.health.setProblem(running.checkServing())
		running.databaseBytes.Store(running.Server.Backend().Size())
		reserveErr := member.reserve.maintainSize(running.databaseBytes.Load())
		if running.clients != nil {
			reserveErr = errors.Join(reserveErr, openInodeReserve(member.options.Directory).createFiles())
		}
		if reserveErr != nil && time.Now().After(nextReserveLogTime) {
			member.options.Logger.Warn("could not reserve disk space for the metadata", "error", reserveErr)
			nextReserveLogTime = time.Now().Add(reclaimRetryInterval)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-running.Server.StopNotify():
			return errors.New("etcd has stopped, or the member was removed")
		case err := <-running.Err():
			return fmt.Errorf("etcd's peer port has closed: %w", err)
		case err := <-running.clientFailure:
			return fmt.Errorf("etcd's client port has closed: %w", cmp.Or(err, errors.New("its server was stopped")))
		case err := <-running.damage:
			return err
		case <-time.After(interval):
		}
		if err := running.auditComparisons(ctx); err != nil {
			return err
		}
		if running.Server.Leader() != 0 {
			nextQuorumCheckTime = time.Now().Add(quorumTimeout)
		} else if time.Now().After(nextQuorumCheckTime) {
			if member.needsRecovery(ctx, running) {
				return errors.New("a restarted member cannot join without a quorum, so all members stop for a recovery")
			}
			nextQuorumCheckTime = time.Now().Add(time.Second)
		}
		if time.Since(lastVerificationTime) > verificationInterval {
			var err error
			nextVerifiedKey, err = running.verifyValues(ctx, nextVerifiedKey)
			if err != nil {
				return err
			}
			_ = running.saveCheckpoint(ctx) // The previous one remains valid.
			lastVerificationTime = time.Now()
		}
		if time.Now().After(nextReclaimTime) {
			nextReclaimTime = time.Now().Add(time.Second)
			err := running.callUnlessStopping(func() error { return running.reclaimSpace(ctx, member.reserve) })
			if err != nil {
				member.options.Logger.Warn("could not reclaim space in the metadata database", "error", err)
				nextReclaimTime = time.Now().Add(reclaimRetryInterval)
			}
		}
	}
	return ctx.Err()
}

// serveIfReplicated opens the client port once the generation's state is on a majority of the members' disks.
func (member *Member) serveIfReplicated(ctx context.Context, running *server) error {
	if 2*running.countVoters() <= len(member.roster.listMembers()) {
		return nil
	}
	if err := running.confirmDirectory(); err != nil {
		return err
	}
	if err := member.removeSupersededDirectories(running); err != nil {
		member.options.Logger.Warn("could not delete an old metadata directory", "error", err)
	}
	return running.serveClients(ctx, member.options)
}

// checkServing returns the reason why the server cannot serve reads and writes, if there is one.
func (server *server) checkServing() error {
	switch {
	case server.Server.Leader() == 0:
		return fmt.Errorf("there is no quorum of the voters %q", server.listVoters())
	case server.clients == nil:
		return fmt.Errorf("generation %d needs a majority of the members, and only %q have joined: see the others' logs",
			server.generation, server.listVoters())
	case len(server.listQuotaAlarms()) > 0:
		database := server.Server.Backend()
		return fmt.Errorf("etcd refuses writes, because a member's database exceeded its quota: "+
			"size_bytes=%d used_bytes=%d quota_bytes=%d",
			database.Size(), database.SizeInUse(), server.Server.Cfg.QuotaBackendBytes)
	}
	return nil
}

// needsRecovery reports whether a server that has no leader should stop: another member leads without
// it, or all members that are not absent answer and one has restarted or was removed. Stopping is always safe,
// but it would end a running majority, whose other voters may be unable to reach all members and so never stop.
func (member *Member) needsRecovery(ctx context.Context, running *server) bool {
	poll := member.pollMembers(ctx)
	err := poll.checkComplete(parseAbsentAddress(running.findLearner()))
	isExcluded := slices.ContainsFunc(poll.statuses, func(other status) bool {
		return other.IsLeader && !slices.Contains(other.Voters, member.options.Address)
	})
	hasWaitingMember := slices.ContainsFunc(poll.statuses, func(other status) bool { return other.Waiting != nil })
	hasRemovedVoter := slices.ContainsFunc(running.listVoters(), func(voter string) bool {
		return !slices.Contains(member.roster.listMembers(), voter)
	})
	canElect := hasRunningMajority(running.listVoters(), append(poll.statuses, member.buildStatus(0)))
	return isExcluded || (err == nil && !canElect && (hasWaitingMember || hasRemovedVoter))
}

// Package member runs an embedded etcd member that never votes from the disk that it started with,
// because that disk may be empty, rolled back or corrupt.
//
// With a live quorum, a starting member is removed, joins as a learner and is promoted. Without one,
// all members stop, and the one with the most advanced log starts a new generation of the cluster
// from all of that log.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	retryInterval = 200 * time.Millisecond
	// quorumTimeout is how long a running member has no leader before it considers a recovery.
	quorumTimeout        = 3 * time.Second
	waitingLogInterval   = 10 * time.Second
	reclaimRetryInterval = time.Minute
)

// Options configure a member.
type Options struct {
	NodeID string
	// Address is the advertised client address, and the member's name. The next two ports serve
	// etcd's peer traffic and this package's control requests.
	Address       string
	ListenAddress string
	// Members holds the Address of other members, and may hold this one's.
	Members   []string
	Directory string
	Logger    *slog.Logger
	// Cluster must have been opened with Address.
	Cluster *clusterid.Binding
	// Identity, unless nil, puts mutual TLS on all three ports.
	Identity *security.Identity

	quotaBytes int64 // 0 selects defaultQuotaBytes.
}

// Member supervises one etcd server.
type Member struct {
	options Options
	roster  *roster
	control *http.Server
	peerTLS transport.TLSInfo

	mutex sync.Mutex
	// running is the server while it is a voter.
	running *server
	// waiting is the best local log while the member takes part in a recovery. The log does not change meanwhile.
	waiting *logPosition
	// admitMutex serializes membership changes, and protects admittedAt.
	admitMutex sync.Mutex
	admittedAt time.Time
}

// Listen opens the member's directory and control port.
func Listen(ctx context.Context, options Options) (*Member, error) {
	members, err := openRoster(options)
	if err != nil {
		return nil, err
	}
	peerTLS, err := preparePeerTLS(options)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", offsetPort(options.ListenAddress, controlPortOffset))
	if err != nil {
		return nil, err
	}
	listener = options.Identity.WrapPeerListener(listener, security.ProtocolHTTP)
	member := &Member{options: options, roster: members, peerTLS: peerTLS}
	member.control = &http.Server{Handler: member.newControlHandler(), ReadHeaderTimeout: controlTimeout}
	go func() { _ = member.control.Serve(listener) }() // It ends when Run closes it.
	return member, nil
}

// Run keeps the member in the cluster until ctx ends.
func (member *Member) Run(ctx context.Context) error {
	nextLogTime := time.Now().Add(quorumTimeout)
	for ctx.Err() == nil {
		started, err := member.becomeVoter(ctx)
		if err == nil {
			member.setState(started, nil)
			err = member.superviseServer(ctx, started)
			member.setState(nil, nil)
			started.stop()
			nextLogTime = time.Time{}
		}
		if ctx.Err() == nil && time.Now().After(nextLogTime) {
			member.options.Logger.Warn("the metadata member is not running", "reason", err)
			nextLogTime = time.Now().Add(waitingLogInterval)
		}
		sleepUnlessDone(ctx, retryInterval)
	}
	return member.control.Close()
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (member *Member) setState(running *server, waiting *logPosition) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	member.running, member.waiting = running, waiting
}

func (member *Member) getState() (running *server, waiting *logPosition) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	return member.running, member.waiting
}

// becomeVoter makes one attempt to join a live quorum, or to lead a recovery.
func (member *Member) becomeVoter(ctx context.Context) (*server, error) {
	statuses, unreachableErr := member.fetchStatuses(ctx)
	if index := slices.IndexFunc(statuses, func(other status) bool { return other.IsLeader }); index >= 0 {
		return member.joinQuorum(ctx, statuses[index].Address)
	}
	_, own := member.getState()
	if own == nil {
		best, err := member.findBestLog()
		if err != nil {
			return nil, err
		}
		own = &best
		member.setState(nil, own)
	}
	if unreachableErr != nil {
		return nil, fmt.Errorf("there is no quorum, and a recovery needs every member that was not removed with --disk-lost: %w", unreachableErr)
	}
	if !slices.Contains(member.roster.listMembers(), member.options.Address) {
		return nil, errors.New("this member was removed, so it can only join a live quorum")
	}
	if awaited := member.roster.listAwaitedNodes(); len(awaited) > 0 {
		return nil, fmt.Errorf("this member's address has changed, and a recovery needs the nodes %q: list their addresses in --join, or remove them with --disk-lost", awaited)
	}
	for _, other := range statuses {
		if other.Waiting == nil || cmp.Or(other.Waiting.compare(*own), cmp.Compare(member.options.Address, other.Address)) > 0 {
			return nil, fmt.Errorf("waiting for %s to form a quorum", other.Address)
		}
	}
	if _, err := os.Stat(filepath.Join(member.options.Directory, damagedDirectoryName)); err == nil && own.Index == 0 {
		return nil, errors.New("no member has an intact log, and starting with empty metadata would delete all objects")
	}
	member.setState(nil, nil)
	if cluster := member.options.Cluster; cluster.ID() == 0 {
		if err := cluster.AdoptID(clusterid.ID(max(rand.Uint64(), 1))); err != nil {
			return nil, err
		}
	}
	return member.startGeneration(ctx, *own)
}

// superviseServer returns when the server must stop.
func (member *Member) superviseServer(ctx context.Context, running *server) error {
	if err := member.roster.clearAwaitedNodes(); err != nil {
		return err
	}
	lastLeaderTime, lastVerificationTime := time.Now(), time.Now()
	var nextVerifiedKey []byte
	var nextReclaimTime time.Time
	for ctx.Err() == nil {
		interval := time.Second
		if running.clients == nil {
			interval = retryInterval / 4
			// A new generation serves no client until its state is on a majority of the members' disks.
			if 2*running.countVoters() > len(member.roster.listMembers()) {
				if err := running.serveClients(ctx, member.options); err != nil {
					return err
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-running.Server.StopNotify():
			return errors.New("etcd has stopped, or the member was removed")
		case <-time.After(interval):
		}
		if running.Server.Leader() != 0 {
			lastLeaderTime = time.Now()
		} else if time.Since(lastLeaderTime) > quorumTimeout && member.needsRecovery(ctx, running) {
			return errors.New("a restarted member cannot join without a quorum, so all members stop for a recovery")
		}
		if time.Since(lastVerificationTime) > verificationInterval {
			var err error
			if nextVerifiedKey, err = running.verifyValues(ctx, nextVerifiedKey, verificationKeyCount); err != nil {
				return err
			}
			lastVerificationTime = time.Now()
		}
		if time.Now().After(nextReclaimTime) {
			if err := running.reclaimSpace(ctx); err != nil {
				member.options.Logger.Warn("could not reclaim space in the metadata database", "error", err)
				nextReclaimTime = time.Now().Add(reclaimRetryInterval)
			}
		}
	}
	return ctx.Err()
}

// needsRecovery reports whether a server that has no leader should stop: another member leads without
// it, or all members answer and a voter has restarted or was removed. Stopping is always safe.
func (member *Member) needsRecovery(ctx context.Context, running *server) bool {
	statuses, err := member.fetchStatuses(ctx)
	isExcluded := slices.ContainsFunc(statuses, func(other status) bool {
		return other.IsLeader && !slices.Contains(other.Voters, member.options.Address)
	})
	hasWaitingMember := slices.ContainsFunc(statuses, func(other status) bool { return other.Waiting != nil })
	hasRemovedVoter := slices.ContainsFunc(running.listVoters(), func(voter string) bool { return !slices.Contains(member.roster.listMembers(), voter) })
	return isExcluded || (err == nil && (hasWaitingMember || hasRemovedVoter))
}

// WaitUntilVoter blocks until the member holds the cluster's current state and votes, or ctx ends.
func (member *Member) WaitUntilVoter(ctx context.Context) {
	for running, _ := member.getState(); running == nil && ctx.Err() == nil; running, _ = member.getState() {
		sleepUnlessDone(ctx, retryInterval/4)
	}
}

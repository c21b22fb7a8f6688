package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	retryInterval = 200 * time.Millisecond
	// quorumTimeout is how long a running member has no leader before it considers a recovery.
	quorumTimeout        = 3 * time.Second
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
	// RestartProcess, unless nil, replaces the process where etcd would exit, as after a write to a full disk.
	RestartProcess func() error
	// CheckAdmission, unless nil, must succeed before a new node enters the roster of an existing cluster.
	// It receives the addresses of that cluster's members that answer.
	CheckAdmission func(addresses []string) error

	quotaBytes int64 // 0 selects defaultQuotaBytes.
}

// Member supervises one etcd server.
type Member struct {
	options Options
	roster  *roster
	control *http.Server
	peerTLS transport.TLSInfo
	health  health
	// Only Run uses reserve and inspected, which caches the stopped directories by path.
	reserve   reserve
	inspected map[string]*logDirectory
	// acceptedPosition is the end of the log that an operator has selected for the next attempt.
	acceptedPosition atomic.Pointer[logPosition]
	// claim is the last request that recordClaim has accepted.
	claim     atomic.Pointer[controlRequest]
	startedAt time.Time

	mutex sync.Mutex
	// running is the server while it is a voter.
	running *server
	// waiting describes the local logs while the member takes part in a recovery. They do not change meanwhile.
	waiting *logReport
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
	member := &Member{options: options, roster: members, peerTLS: peerTLS, inspected: map[string]*logDirectory{}}
	member.health.setProblem(errors.New("the member is starting"))
	member.reserve, err = openReserve(options.Directory)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", offsetPort(options.ListenAddress, controlPortOffset))
	if err != nil {
		return nil, err
	}
	listener = options.Identity.WrapPeerListener(listener, security.ProtocolHTTP)
	member.control = &http.Server{Handler: member.newControlHandler(), ReadHeaderTimeout: controlTimeout}
	member.startedAt = time.Now()
	go func() { _ = member.control.Serve(listener) }() // It ends when Run closes it.
	return member, nil
}

// Run keeps the member in the cluster until ctx ends.
func (member *Member) Run(ctx context.Context) error {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Otherwise a panic would wait for the reporter forever, instead of ending the process.
	reporter.Go(func() { member.health.logProblems(ctx, member.options.Logger) })
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, retryInterval) {
		started, err := member.becomeVoter(ctx)
		member.health.setProblem(err)
		if err != nil {
			continue
		}
		member.setState(started, nil)
		err = member.superviseServer(ctx, started)
		member.health.setProblem(err)
		if ctx.Err() == nil {
			member.options.Logger.Warn("stopping the metadata member", "reason", err)
		}
		member.setState(nil, nil)
		_ = started.saveCheckpoint(context.WithoutCancel(ctx)) // The previous one remains valid.
		started.stop()
		if path := started.Server.Cfg.DataDir; errors.Is(err, errDamaged) {
			member.inspected[path] = &logDirectory{path: path, damage: err}
		}
	}
	return member.control.Close()
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (member *Member) setState(running *server, waiting *logReport) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	member.running, member.waiting = running, waiting
}

func (member *Member) getState() (running *server, waiting *logReport) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	return member.running, member.waiting
}

func findLeader(statuses []status) *status {
	if index := slices.IndexFunc(statuses, func(other status) bool { return other.IsLeader }); index >= 0 {
		return &statuses[index]
	}
	return nil
}

// becomeVoter makes one attempt to join a live quorum, or to lead a recovery.
func (member *Member) becomeVoter(ctx context.Context) (*server, error) {
	acceptedPosition := member.acceptedPosition.Swap(nil)
	own, reportErr := member.buildReport()
	if reportErr == nil && acceptedPosition != nil {
		own.IsLossAccepted = *acceptedPosition == own.logPosition
	}
	if err := member.applyClaim(own); err != nil {
		return nil, err
	}
	// Publishing precedes fetching, so of two members that operators selected at once, at least one sees the other.
	member.setState(nil, own)
	poll := member.pollMembers(ctx)
	if leader := findLeader(poll.statuses); leader != nil {
		return member.joinQuorum(ctx, leader.Address, leader.DatabaseBytes)
	}
	if reportErr != nil {
		return nil, reportErr
	}
	plan, err := member.planRecovery(*own, poll)
	if err != nil {
		return nil, err
	}
	if plan.sourceAddress != member.options.Address {
		return nil, explainWait(poll.statuses[slices.IndexFunc(poll.statuses, func(other status) bool {
			return other.Address == plan.sourceAddress
		})])
	}
	if err := member.checkCreationDelay(); err != nil && own.Index == 0 {
		return nil, err
	}
	member.setState(nil, nil)
	return member.startGeneration(ctx, own.logPosition, plan)
}

// explainWait includes the problem of other, unless that is waiting too: two members would quote each other.
func explainWait(other status) error {
	const prefix = "there is no quorum: waiting for "
	if other.Problem == "" || strings.HasPrefix(other.Problem, prefix) {
		return errors.New(prefix + other.Address)
	}
	return fmt.Errorf("%s%s, which reports: %s", prefix, other.Address, other.Problem)
}

// planRecovery calls decideRecovery if every member that is not absent is waiting.
func (member *Member) planRecovery(own logReport, poll memberPoll) (recoveryPlan, error) {
	own.address, own.nodeID = member.options.Address, member.options.NodeID
	reports := []logReport{own}
	for _, other := range poll.statuses {
		if other.Waiting != nil {
			report := *other.Waiting
			report.address, report.nodeID = other.Address, other.Roster[other.Address].NodeID
			reports = append(reports, report)
		}
	}
	absentAddress := findAbsentMember(reports)
	if err := poll.applyUnidentified(member.roster.getEntries(), reports).checkComplete(absentAddress); err != nil {
		return recoveryPlan{}, err
	}
	if !slices.Contains(member.roster.listMembers(), member.options.Address) {
		return recoveryPlan{}, errors.New("this member was removed, so it can only join a live quorum")
	}
	if awaited := member.roster.listAwaitedNodes(); len(awaited) > 0 {
		return recoveryPlan{}, fmt.Errorf("this member's role or address has changed, and a recovery needs the nodes %q: "+
			"start them and list their addresses in --join, or, only if their disks are gone, remove them with --disk-lost", awaited)
	}
	for _, other := range poll.statuses {
		if other.Waiting == nil && other.Address != absentAddress {
			return recoveryPlan{}, explainWait(other)
		}
	}
	for index := range reports {
		reports[index].removedPeerCount = member.roster.getEntries().countRemovedNodes(reports[index].Peers)
	}
	return decideRecovery(reports)
}

// WaitUntilVoter blocks until the member holds the cluster's current state and votes, or ctx ends.
func (member *Member) WaitUntilVoter(ctx context.Context) {
	for running, _ := member.getState(); running == nil && ctx.Err() == nil; running, _ = member.getState() {
		sleepUnlessDone(ctx, retryInterval/4)
	}
}

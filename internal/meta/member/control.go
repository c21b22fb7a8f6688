package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/security"
)

// The control requests work while etcd is stopped.
const (
	statusPath  = "/v1/status"
	admitPath   = "/v1/admit"
	digestPath  = "/v1/digest"
	promotePath = "/v1/promote"
	removePath  = "/v1/remove"
	recoverPath = "/v1/recover"

	controlTimeout = 3 * time.Second
)

var errRosterChanged = errors.New("the list of members has changed")

type controlRequest struct {
	ClusterID clusterid.ID `json:"cluster_id,omitempty"`
	// Address is the sender's, if that is a member.
	Address  string        `json:"address,omitempty"`
	NodeID   string        `json:"node_id,omitempty"`
	MemberID uint64        `json:"member_id,omitempty"`
	Roster   rosterEntries `json:"roster,omitempty"`
	Revision int64         `json:"revision,omitempty"`

	AcceptDataLoss bool `json:"accept_data_loss,omitempty"`
}

type status struct {
	Address  string        `json:"address"`
	NodeID   string        `json:"node_id"`
	IsLeader bool          `json:"is_leader"`
	Voters   []string      `json:"voters"`
	Waiting  *logReport    `json:"waiting"`
	Roster   rosterEntries `json:"roster"`
	// Problem says why the member does not serve.
	Problem       string `json:"problem,omitempty"`
	DatabaseBytes int64  `json:"database_bytes,omitempty"`
	// Syncs describes the disk of a voter.
	Syncs syncDurations `json:"syncs,omitzero"`
	// Learner is the name of the joining member or the absence marker.
	Learner string `json:"learner,omitempty"`
	// IsChangingMembership is true while the member may propose a change that it decided from an older Roster.
	IsChangingMembership bool `json:"is_changing_membership,omitempty"`

	ClusterID         clusterid.ID `json:"cluster_id"`
	PreviousClusterID clusterid.ID `json:"previous_cluster_id"`
}

func (member *Member) newRequest() controlRequest {
	return controlRequest{ClusterID: member.options.Cluster.ID(), Address: member.options.Address, NodeID: member.options.NodeID}
}

func callControl[Response any](ctx context.Context, identity *security.Identity, address, path string, body controlRequest) (result Response, err error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return result, err
	}
	scheme := "https://"
	if identity == nil {
		scheme = "http://"
	}
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) { isConnected.CompareAndSwap(false, err == nil) },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+offsetPort(address, controlPortOffset)+path, bytes.NewReader(encoded))
	if err != nil {
		return result, err
	}
	client := &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: identity.NewPeerConfig(), TLSHandshakeTimeout: controlTimeout}}
	response, err := client.Do(request)
	if isConnected.Load() && os.IsTimeout(err) {
		return result, fmt.Errorf("%w: %w", errNoResponse, err)
	}
	if err != nil {
		return result, err
	}
	encoded, err = io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return result, err
	}
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("member %s: %s", address, bytes.TrimSpace(encoded))
	}
	err = json.Unmarshal(encoded, &result)
	return result, err
}

type controlHandler func(context.Context, controlRequest) (any, error)

func (handler controlHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var body controlRequest
	var response any
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<20)).Decode(&body)
	if err == nil {
		response, err = handler(request.Context(), body)
	}
	if err == nil {
		err = json.NewEncoder(writer).Encode(response)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (member *Member) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	for path, handle := range map[string]controlHandler{
		statusPath: member.handleStatus, removePath: member.handleRemove, recoverPath: member.handleRecover,
		admitPath: member.wrapMembershipChange(member.admitMember), promotePath: member.wrapMembershipChange(promoteMember),
		digestPath: member.wrapMembershipChange(handleDigest),
	} {
		mux.Handle("POST "+path, controlHandler(func(ctx context.Context, request controlRequest) (any, error) {
			member.recordClaim(request)
			if err := member.checkSender(request); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}))
	}
	advertisedHost, _, _ := net.SplitHostPort(member.options.Address)
	guard := security.NewGuard(nil, member.options.ListenAddress, advertisedHost)
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := guard.AuthenticateRequest(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
}

func (member *Member) wrapMembershipChange(change func(context.Context, *server, controlRequest) (any, error)) controlHandler {
	return func(ctx context.Context, request controlRequest) (any, error) {
		member.admitMutex.Lock()
		defer member.admitMutex.Unlock()
		running, _ := member.getState()
		if running == nil {
			return nil, errors.New("etcd is not running")
		}
		return change(ctx, running, request)
	}
}

func (member *Member) handleStatus(_ context.Context, request controlRequest) (any, error) {
	var err error
	id := member.options.Cluster.ID()
	if request.ClusterID == id {
		err = member.roster.mergeEntries(request.Roster.selectIdentified())
	}
	return member.buildStatus(id), err
}

func (member *Member) buildStatus(id clusterid.ID) status {
	running, waiting := member.getState()
	current := status{
		Address: member.options.Address, NodeID: member.options.NodeID, Waiting: waiting,
		Roster:  member.roster.getEntries(),
		Problem: member.health.getProblem(), ClusterID: id, PreviousClusterID: member.options.Cluster.PreviousID(),
	}
	if running == nil {
		return current
	}
	// This precedes the reads below, so that they include every change that has ended.
	if member.admitMutex.TryLock() {
		member.admitMutex.Unlock()
	} else {
		current.IsChangingMembership = true
	}
	current.IsLeader, current.Voters, current.Learner = running.isLeader(), running.listVoters(), running.findLearner()
	current.Syncs = running.syncProbe.getDurations()
	current.IsLeader = current.IsLeader && !current.Syncs.isStalled() // etcd cannot notice that it was replaced.
	current.DatabaseBytes = running.databaseBytes.Load()
	return current
}

// memberPoll is the result of one status request to each other member of the roster.
type memberPoll struct {
	// statuses holds the responses with this member's cluster ID.
	statuses []status
	// failures is keyed by the address of every other member, and by "" for a failure of the poll itself.
	failures map[string]error
}

// checkComplete fails unless statuses covers the whole roster, except for absentAddress if that is not empty.
func (poll memberPoll) checkComplete(absentAddress string) error {
	var err error
	for _, address := range slices.Sorted(maps.Keys(poll.failures)) {
		if address == "" || address != absentAddress {
			err = errors.Join(err, poll.failures[address])
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errMissingMember, err)
	}
	return nil
}

// applyUnidentified returns poll with a failure for each unidentified address, of any member, that a recovery from
// reports needs, and for no other. entries is this member's roster. Of two intact logs one was not rolled back, so a
// member that no log names holds no entry. With fewer, the address may hold the cluster's only current log.
func (poll memberPoll) applyUnidentified(entries rosterEntries, reports []logReport) memberPoll {
	poll.failures = maps.Clone(poll.failures)
	for _, other := range poll.statuses {
		for address := range other.Roster {
			if _, isKnown := entries[address]; !isKnown {
				poll.failures[address] = fmt.Errorf("start the meta node at %s, or correct the --join of %s",
					address, other.NodeID)
			}
		}
	}
	intactCount, isLogged := 0, map[string]bool{}
	for _, report := range reports {
		if report.isIntact() {
			intactCount++
		}
		for _, address := range append(slices.Clip(report.Peers), report.AbsentAddress) {
			isLogged[address] = true
		}
	}
	maps.DeleteFunc(poll.failures, func(address string, _ error) bool {
		return address != "" && entries[address].isUnidentified() && intactCount >= minVoterCount && !isLogged[address]
	})
	return poll
}

// pollMembers exchanges rosters with the other members.
func (member *Member) pollMembers(ctx context.Context) memberPoll {
	members := member.roster.listMembers()
	statuses, callErrors := make([]status, len(members)), make([]error, len(members))
	request := member.newRequest()
	request.Roster = member.roster.getEntries()
	var group sync.WaitGroup
	for index, address := range members {
		if address != member.options.Address {
			group.Go(func() {
				statuses[index], callErrors[index] = callControl[status](
					ctx, member.options.Identity, address, statusPath, request)
			})
		}
	}
	group.Wait()
	poll := memberPoll{failures: map[string]error{}}
	if request.ClusterID == 0 {
		if poll.failures[""] = member.adoptClusterID(ctx, statuses); poll.failures[""] != nil {
			return poll
		}
	}
	for index, address := range members {
		switch {
		case address == member.options.Address:
		case callErrors[index] != nil:
			poll.failures[address] = explainMissingMember(request, address, callErrors[index])
		case statuses[index].Address != address:
			poll.failures[address] = member.resolveAlias(address, statuses[index])
		case statuses[index].ClusterID != request.ClusterID:
			poll.failures[address] = fmt.Errorf("member %s has not adopted the cluster ID", address)
		default:
			poll.statuses = append(poll.statuses, statuses[index])
			err := member.roster.mergeEntries(statuses[index].Roster.selectIdentified())
			poll.failures[""] = errors.Join(poll.failures[""], err)
		}
	}
	if !slices.Equal(members, member.roster.listMembers()) {
		poll.failures[""] = errors.Join(poll.failures[""], errRosterChanged)
	}
	return poll
}

// resolveAlias handles a response from address by a member that advertises another. It returns the poll's failure.
func (member *Member) resolveAlias(address string, response status) error {
	failure := fmt.Errorf("%s leads to node %s, whose address is %s", address, response.NodeID, response.Address)
	if response.Address == member.options.Address && response.NodeID != member.options.NodeID {
		return failure
	}
	return errors.Join(failure, member.roster.replaceAlias(address, response.Address))
}

// explainMissingMember adds the remedy to the failure of a status request to address.
func explainMissingMember(request controlRequest, address string, cause error) error {
	nodeID := request.Roster[address].NodeID
	if nodeID == "" {
		return fmt.Errorf("start the meta node at %s (%w)", address, cause)
	}
	return fmt.Errorf("start %s with the meta role, or if its disk is gone, "+
		"run 'spanfold node remove %[1]s --disk-lost --join %s' (%w)", nodeID, request.Address, cause)
}

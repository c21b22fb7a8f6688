package object

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// MaintenanceInterval is the time between two passes of a Maintainer, and between two audits of a small scope.
	MaintenanceInterval = 5 * time.Second
	// listingLifetime is for how long the inventories of all scopes share one listing of the directory.
	listingLifetime = 2 * time.Second
	// requestDelay lets an auditor find a new holder in the catalog, before that holder requests an audit.
	requestDelay = 2 * MaintenanceInterval
	// A holder that cannot reach an auditor for fallbackDelay asks the coordinator, which then audits for that long.
	fallbackDelay = time.Minute
	// maxBytesPerPass limits the rate of periodic verification.
	maxBytesPerPass = 256 << 20
	// deletionDelay lets a query finish reading an object that a task has replaced, or pin its snapshot.
	deletionDelay = 20 * time.Second
)

// Maintainer deletes this worker's garbage and repairs its copies, as the latest audit of each scope describes them.
// It never reads the catalog.
type Maintainer struct {
	// UploadAge is the age at which objects move to object storage, or 0. It is set before the first pass.
	UploadAge time.Duration
	// KnownWorkers and KnownOrigins, unless nil, are updated before any deletion. They are set before the first pass.
	KnownWorkers *KnownWorkers
	KnownOrigins *KnownOrigins

	client        *Client
	loop          atomic.Pointer[platform.Loop]
	summary       atomic.Pointer[PassSummary]
	listing       atomic.Pointer[directoryListing]
	workerHistory atomic.Pointer[workerHistory]
	receiver      takeoverReceiver

	mutex sync.Mutex
	// results holds the latest result of each scope, or nil. The results are immutable.
	results []*auditResult
	// auditors has one element per scope. A split extends both slices.
	auditors []*Auditor

	// Only RunPass uses the remaining fields.
	remainingBytes int64
	garbage        garbageTracker
	// unauditedSince holds the uptime since which each scope has needed an auditRequest.
	unauditedSince map[state.Scope]time.Duration
	// failureNumbers holds, by object name, the value of failureCount after the latest failed verification.
	failureNumbers map[string]int64
	failureCount   int64
}

// PassSummary is what a pass has found.
type PassSummary struct {
	// IsVerified is true if this worker has a valid copy of each object that it holds. It has then
	// written or read each of them at or after the uptime VerifiedAt.
	IsVerified bool
	VerifiedAt time.Duration
	// HasSameHostCopies is state.Report.HasSameHostCopies. It includes the copies written since the pass.
	HasSameHostCopies bool
	// ObjectCount is the size of the catalog, and BlockedObjectCount the number of its objects that need a new holder and
	// have no candidate. They and Growths are current only on the coordinator, and zero until every scope has been audited.
	ObjectCount, BlockedObjectCount int
	Growths                         []state.Growth
	// failedReadCount is that of the holder at the start of the pass.
	failedReadCount int64
}

// directoryListing holds the sorted names of the copies that existed from the uptime listedAt on.
type directoryListing struct {
	listedAt     time.Duration
	names        []string
	namesByScope map[state.Scope][]string
	scopeCount   int
}

// NewMaintainer returns the maintainer of a worker's client, and serves the calls of audits and takeovers.
func NewMaintainer(client *Client) *Maintainer {
	environment := client.environment
	maintainer := &Maintainer{client: client}
	maintainer.receiver.client = client

	transport.HandleJSON(environment.Network, transport.MethodListScope, maintainer.handleListScope)
	transport.HandleJSON(environment.Network, transport.MethodSubmitAudit, maintainer.handleResult)
	transport.HandleJSON(environment.Network, transport.MethodRequestAudit, maintainer.handleRequest)
	transport.HandleJSON(environment.Network, transport.MethodTakeOverCopy, maintainer.receiver.handleTakeover)
	return maintainer
}

// ListAuditors returns the auditor of each scope in the latest view.
func (maintainer *Maintainer) ListAuditors() []*Auditor {
	scopeCount := state.Settings{PartitionCount: maintainer.client.environment.GetLayout().CountPartitions()}.CountScopes()
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	for len(maintainer.auditors) < scopeCount {
		maintainer.auditors = append(maintainer.auditors, &Auditor{maintainer: maintainer, scope: state.Scope(len(maintainer.auditors))})
		maintainer.results = append(maintainer.results, nil)
	}
	return slices.Clip(maintainer.auditors)
}

// Start runs the passes in loops.
func (maintainer *Maintainer) Start(loops *platform.LoopGroup) {
	maintainer.loop.Store(loops.Start("maintain objects", MaintenanceInterval, maintainer.runPass))
	maintainer.loop.Load().Wake()
}

// GetSummary returns the summary of the latest pass, or the zero value before the first.
// A read that has failed since then clears IsVerified.
func (maintainer *Maintainer) GetSummary() PassSummary {
	summary := *cmp.Or(maintainer.summary.Load(), &PassSummary{})
	summary.IsVerified = summary.IsVerified && summary.failedReadCount == maintainer.client.local.failedReadCount.Load()
	summary.HasSameHostCopies = maintainer.client.local.copies.hasSameHostCopies()
	return summary
}

// trackSince returns for each of keys the time since which it has been passed in every call.
func trackSince[Time comparable](previous map[string]Time, keys []string, now Time) map[string]Time {
	since := make(map[string]Time, len(keys))
	for _, key := range keys {
		since[key] = cmp.Or(previous[key], now)
	}
	return since
}

func (maintainer *Maintainer) checkScope(scope state.Scope) error {
	if scopeCount := len(maintainer.ListAuditors()); scope < 0 || int(scope) >= scopeCount {
		return fmt.Errorf("scope is %d, expected 0 to %d", int(scope), scopeCount-1)
	}
	return nil
}

func (maintainer *Maintainer) listDirectory() (*directoryListing, error) {
	listing := &directoryListing{listedAt: maintainer.client.environment.Scheduler.Uptime(), namesByScope: map[state.Scope][]string{}}
	var err error
	if listing.names, err = maintainer.client.local.listCopies(); err != nil {
		return nil, err
	}
	slices.Sort(listing.names)
	listing.scopeCount = len(maintainer.ListAuditors())
	for _, name := range listing.names {
		scope := state.FindScope(name).LimitTo(listing.scopeCount)
		listing.namesByScope[scope] = append(listing.namesByScope[scope], name)
	}
	maintainer.listing.Store(listing)
	return listing, nil
}

func (maintainer *Maintainer) getResults() []*auditResult {
	maintainer.ListAuditors()
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	return slices.Clone(maintainer.results)
}

func (maintainer *Maintainer) handleListScope(scope state.Scope) (inventory *scopeInventory, err error) {
	if err := maintainer.checkScope(scope); err != nil {
		return nil, err
	}
	environment, listing := maintainer.client.environment, maintainer.listing.Load()
	if listing == nil || environment.Scheduler.Uptime()-listing.listedAt > listingLifetime || int(scope) >= listing.scopeCount {
		if listing, err = maintainer.listDirectory(); err != nil {
			return nil, err
		}
	}
	inventory = &scopeInventory{Incarnation: environment.Self.Incarnation, ListedAt: listing.listedAt, Names: listing.namesByScope[scope]}
	for _, result := range maintainer.getResults() {
		if result != nil && result.Scope != scope {
			inventory.OtherBytes += result.heldBytes
		}
	}
	return inventory, nil
}

func (maintainer *Maintainer) handleResult(result *auditResult) (struct{}, error) {
	if err := maintainer.checkScope(result.Scope); err != nil {
		return struct{}{}, err
	}
	if actual := maintainer.client.environment.Self.Incarnation; result.Incarnation != actual {
		return struct{}{}, fmt.Errorf("the audit is addressed to incarnation %d, and received by %d", result.Incarnation, actual)
	}
	for _, held := range result.Held {
		result.heldBytes += held.Size
	}
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	previous := maintainer.results[result.Scope]
	if previous == nil || previous.Revision <= result.Revision {
		maintainer.results[result.Scope] = result
	}
	if loop := maintainer.loop.Load(); loop != nil && previous == nil && !slices.Contains(maintainer.results, nil) {
		loop.Wake()
	}
	return struct{}{}, nil
}

func (maintainer *Maintainer) handleRequest(request auditRequest) (struct{}, error) {
	err := maintainer.checkScope(request.Scope)
	if err == nil {
		maintainer.ListAuditors()[request.Scope].addRequest(request)
	}
	return struct{}{}, err
}

// discardOutdatedResults removes from results, and from the maintainer, those from before a loss of metadata writes.
// snapshot was read after they had arrived.
func (maintainer *Maintainer) discardOutdatedResults(results []*auditResult, snapshot *state.Snapshot) {
	isSalvaging := snapshot.IsSalvaging() // A second recovery from one log repeats the revisions of the first.
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	for scope, result := range results {
		if result != nil && (meta.HasLostWrites(result.Revision, snapshot.Revision) || (isSalvaging && !result.IsSalvaging)) {
			if results[scope] = nil; maintainer.results[scope] == result {
				maintainer.results[scope] = nil
			}
		}
	}
}

func (maintainer *Maintainer) runPass() error {
	environment, holder := maintainer.client.environment, maintainer.client.local
	failure := maintainer.receiver.resolveCommits()
	summary := &PassSummary{failedReadCount: holder.failedReadCount.Load()}
	results := maintainer.getResults()
	listing, err := maintainer.listDirectory()
	if err != nil {
		maintainer.summary.Store(summary)
		return err
	}
	snapshot, err := environment.ReadCurrentSnapshot()
	if err != nil {
		return err
	}
	maintainer.discardOutdatedResults(results, snapshot)
	held := holder.updateHeldCopies(results)
	needsAudit, hasUnknownFailure := holder.findUnauditedCopies(results)
	maintainer.requestAudits(snapshot, results, listing, needsAudit)
	if snapshot.IsCurrent(environment.Self.Process) {
		failure = cmp.Or(failure, maintainer.deleteGarbage(snapshot, results, listing.names))
	}
	maintainer.remainingBytes = maxBytesPerPass
	failure = cmp.Or(failure, maintainer.verifyCopies(held, listing.names, summary))
	isComplete := !slices.Contains(results, nil)
	summary.IsVerified = summary.IsVerified && isComplete && !hasUnknownFailure
	if isComplete {
		for _, result := range results {
			summary.ObjectCount += result.Summary.ObjectCount
			summary.BlockedObjectCount += result.Summary.BlockedObjectCount
			summary.Growths = addGrowths(summary.Growths, result.Summary.Growths)
		}
	}
	maintainer.summary.Store(summary)
	return failure
}

// coversCopy reports whether the audit has found a copy to be listed, or else never to be listed for this holder.
func (result *auditResult) coversCopy(name string, entry copyEntry) bool {
	if result == nil {
		return false
	}
	_, isHeld := slices.BinarySearchFunc(result.Held, name, func(held listedCopy, name string) int { return cmp.Compare(held.Name, name) })
	_, isUncommitted := slices.BinarySearch(result.Uncommitted, name)
	return isHeld || (entry.receivedAt < result.ListedAt && !isUncommitted)
}

func findResult(results []*auditResult, name string) *auditResult {
	if scope := state.FindScope(name); scope >= 0 && int(scope) < len(results) {
		return results[scope]
	}
	return nil
}

// findUnauditedCopies returns the scopes with a copy that lacks redundancy, and that only a new audit can repair.
// hasFailure is true if a read of one of them has failed.
func (holder *Holder) findUnauditedCopies(results []*auditResult) (scopes map[state.Scope]bool, hasFailure bool) {
	scopes, canSeparate := map[state.Scope]bool{}, holder.canSeparate()
	for name, entry := range holder.copies.selectEntries(func(entry copyEntry) bool { return entry.hasFailedRead() || entry.sharesHost }) {
		if !findResult(results, name).coversCopy(name, entry) && (entry.hasFailedRead() || canSeparate) {
			scopes[state.FindScope(name)], hasFailure = true, hasFailure || entry.hasFailedRead()
		}
	}
	return scopes, hasFailure
}

// requestAudits calls, in the background, the auditors that would otherwise not ask this worker in time. The next
// pass repeats a failed call.
func (maintainer *Maintainer) requestAudits(
	snapshot *state.Snapshot, results []*auditResult, listing *directoryListing, needsAudit map[state.Scope]bool,
) {
	environment := maintainer.client.environment
	previous := maintainer.unauditedSince
	maintainer.unauditedSince = map[state.Scope]time.Duration{}
	for scope := range state.Scope(len(results)) {
		result := results[scope]
		request := auditRequest{Scope: scope, NodeID: environment.Self.ID, IsUrgent: result == nil || needsAudit[scope]}
		// A held object without a file also needs audits, because its repair fails for good once it is deleted.
		if !request.IsUrgent && (len(listing.namesByScope[scope])+len(result.Held) == 0 || listing.listedAt < result.ListedAt+result.Lifetime) {
			continue
		}
		maintainer.unauditedSince[scope] = cmp.Or(previous[scope], listing.listedAt)
		delay := listing.listedAt - maintainer.unauditedSince[scope]
		if !request.IsUrgent && delay < requestDelay {
			continue
		}
		environment.Scheduler.Go(func() {
			if !sendAuditRequest(environment, snapshot.FindNode(snapshot.FindAuditor(scope)), request) && delay >= fallbackDelay {
				request.IsFallback = true
				sendAuditRequest(environment, snapshot.FindNode(snapshot.Coordinator.Leader.ID), request)
			}
		})
	}
}

// sendAuditRequest reports whether auditor, which may be nil, has received request.
func sendAuditRequest(environment *state.Environment, auditor *state.Node, request auditRequest) bool {
	if auditor == nil {
		return false
	}
	_, err := transport.CallJSON[struct{}](environment.Network, auditor.FormatTarget(), transport.MethodRequestAudit, baseTimeout, request)
	return err == nil
}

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

// An audit compares one state.Scope of the catalog with the files of its holders, in three steps:
//
//  1. The auditor fetches each holder's scopeInventory.
//  2. It reads the scope's entries, at a revision that includes every commit that ended before those inventories.
//  3. It sends each holder an auditResult, which that holder's Maintainer executes.
//
// Any number of workers may audit a scope at once, and a result may arrive at any later time.

// scopeInventory is one worker's files of one scope.
type scopeInventory struct {
	Incarnation meta.Revision `json:"incarnation"`
	// ListedAt is the holder's uptime before it listed its directory.
	ListedAt time.Duration `json:"listed_at"`
	Names    []string      `json:"names,omitempty"`
	// OtherBytes is the size of the copies that the other scopes list for the holder.
	OtherBytes int64 `json:"other_bytes,omitempty"`
}

// listedCopy is the part of a catalog entry that a holder needs to read the object.
type listedCopy struct {
	Name    string   `json:"name"`
	Size    int64    `json:"size,omitempty"`
	Holders []string `json:"holders,omitempty"`
}

func newListedCopy(object *state.Object) listedCopy {
	return listedCopy{Name: object.Name, Size: object.Size, Holders: object.Holders}
}

func (listed listedCopy) buildObject() *state.Object {
	return &state.Object{Name: listed.Name, Size: listed.Size, Holders: listed.Holders}
}

// scopeSummary describes a whole scope.
type scopeSummary struct {
	Origins     catalogOrigins `json:"origins"`
	Growths     []state.Growth `json:"growths"`
	ObjectCount int            `json:"object_count,omitempty"`
	// HeldCounts holds the number of objects of each holder, by node ID.
	HeldCounts map[string]int `json:"held_counts,omitempty"`
	// BlockedObjectCount is the number of objects that need a new holder and have no candidate.
	BlockedObjectCount int `json:"blocked,omitempty"`
}

// auditResult is what the catalog at Revision says about one holder.
type auditResult struct {
	Scope       state.Scope   `json:"scope"`
	Revision    meta.Revision `json:"revision"`
	IsSalvaging bool          `json:"salvaging,omitempty"`
	// Incarnation and ListedAt are those of the inventory.
	Incarnation meta.Revision `json:"incarnation"`
	ListedAt    time.Duration `json:"listed_at"`
	// Lifetime is the time from ListedAt within which the holder gets the next result without a request.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// Held holds the objects that list the holder, whether or not it has their files.
	Held []listedCopy `json:"held,omitempty"`
	// Garbage holds the files that are proven unneeded, once the objects are readable on their Holders, if any.
	Garbage []listedCopy `json:"garbage,omitempty"`
	// Uncommitted holds the sorted names of the files that a commit may yet list.
	Uncommitted []string     `json:"uncommitted,omitempty"`
	Summary     scopeSummary `json:"summary"`

	// heldBytes is the size of Held. The holder sets it.
	heldBytes int64
}

// auditRequest asks an auditor to include a holder in its next audit.
type auditRequest struct {
	Scope  state.Scope `json:"scope"`
	NodeID string      `json:"node"`
	// IsUrgent is true if the holder cannot report redundancy without that audit.
	IsUrgent bool `json:"urgent,omitempty"`
	// IsFallback is true if the holder cannot reach the assigned auditor.
	IsFallback bool `json:"fallback,omitempty"`
}

// The time between two audits is at least one of these times the number of the scope's entries. That bounds the rate
// at which one auditor reads the catalog, whatever the retention.
const (
	// urgentIntervalPerObject applies after a change that needs an audit, and always to a scope that is not retained.
	urgentIntervalPerObject = 2 * time.Millisecond
	intervalPerObject       = 10 * time.Millisecond
)

// Auditor audits one scope while that is assigned to this worker, and restores the redundancy of its objects.
type Auditor struct {
	maintainer *Maintainer
	scope      state.Scope
	// progress is nil while another worker audits the scope.
	progress  *auditProgress
	hasUrgent atomic.Bool
	// fallbackUntil is the uptime until which this worker audits the scope although that is not assigned to it.
	fallbackUntil atomic.Int64

	mutex sync.Mutex
	// requestingIDs holds the nodes that have sent an auditRequest since the latest audit.
	requestingIDs []string
}

type auditProgress struct {
	// startTime is the uptime at the start of the latest audit, which has read objectCount entries.
	startTime   time.Duration
	objectCount int
	// urgentTime, unless 0, is the uptime of the next audit, which a change has made due early.
	urgentTime time.Duration
	// holderIDs holds the workers that have files or entries in the scope. It is nil if the next audit asks all workers.
	holderIDs map[string]bool
	origins   catalogOrigins
	takeovers takeoverQueue
	failure   error
}

// Advance runs an audit if one is due, and then takeovers for some seconds.
func (auditor *Auditor) Advance(snapshot *state.Snapshot) error {
	environment := auditor.maintainer.client.environment
	isFallback := environment.Scheduler.Uptime() < time.Duration(auditor.fallbackUntil.Load())
	if (snapshot.FindAuditor(auditor.scope) != environment.Self.ID && !isFallback) || !snapshot.IsCurrent(environment.Self.Process) {
		auditor.progress = nil
		return nil
	}
	if auditor.progress == nil || auditor.isAuditDue() {
		auditor.progress = cmp.Or(auditor.progress, &auditProgress{})
		auditor.progress.failure = auditor.runAudit()
	}
	progress := auditor.progress
	if len(progress.takeovers.pending) == 0 {
		return cmp.Or(progress.failure, progress.takeovers.failure)
	}
	hasMovedCopy, err := progress.takeovers.runTakeovers(auditor.maintainer.client, selectTakeoverConcurrency(snapshot))
	if hasMovedCopy && len(progress.takeovers.pending) == 0 {
		auditor.hasUrgent.Store(true) // The replaced holders learn of their garbage.
	}
	return cmp.Or(progress.failure, err)
}

func (auditor *Auditor) computeInterval(objectCount int) time.Duration {
	if auditor.scope.IsRetained() {
		return max(MaintenanceInterval, time.Duration(objectCount)*intervalPerObject)
	}
	return max(MaintenanceInterval, time.Duration(objectCount)*urgentIntervalPerObject)
}

func (auditor *Auditor) isAuditDue() bool {
	environment, progress := auditor.maintainer.client.environment, auditor.progress
	now := environment.Scheduler.Uptime()
	isOutdated := progress.takeovers.discardIfOutdated(auditor.maintainer.newTakeoverPlanner(environment.View.Get()))
	if isOutdated {
		progress.holderIDs = nil
	}
	if progress.urgentTime == 0 && (isOutdated || progress.failure != nil || auditor.hasUrgent.Load()) {
		// A change of one worker can affect every scope, so they take turns within the urgent interval.
		interval := time.Duration(progress.objectCount) * urgentIntervalPerObject
		delay := interval * time.Duration(auditor.scope) / time.Duration(len(auditor.maintainer.ListAuditors()))
		progress.urgentTime = max(now+delay, progress.startTime+interval)
	}
	return (progress.urgentTime != 0 && now >= progress.urgentTime) ||
		now >= progress.startTime+auditor.computeInterval(progress.objectCount)
}

func (auditor *Auditor) addRequest(request auditRequest) {
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	if !slices.Contains(auditor.requestingIDs, request.NodeID) {
		auditor.requestingIDs = append(auditor.requestingIDs, request.NodeID)
	}
	if request.IsFallback {
		auditor.fallbackUntil.Store(int64(auditor.maintainer.client.environment.Scheduler.Uptime() + fallbackDelay))
	}
	if request.IsUrgent {
		auditor.hasUrgent.Store(true)
	}
}

// selectWorkers returns the reachable workers that the next audit asks. The coordinator reports the summaries.
func (auditor *Auditor) selectWorkers(snapshot *state.Snapshot) []*state.Worker {
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	requestingIDs, holderIDs := auditor.requestingIDs, auditor.progress.holderIDs
	auditor.requestingIDs = nil
	auditor.hasUrgent.Store(false)
	return slices.DeleteFunc(slices.Clone(auditor.maintainer.client.environment.View.Get().Workers), func(worker *state.Worker) bool {
		isInvolved := holderIDs == nil || holderIDs[worker.ID] || slices.Contains(requestingIDs, worker.ID) ||
			worker.ID == snapshot.Coordinator.Leader.ID
		return worker.Unreachable || !isInvolved
	})
}

// callWorkers returns the first failure of a worker whose disk is not known to fail.
func callWorkers(environment *state.Environment, workers []*state.Worker, call func(index int) error) error {
	return platform.RunParallel(environment.Scheduler, len(workers), len(workers), func(index int) error {
		if err := call(index); err != nil && !workers[index].Disk.IsFailing {
			return fmt.Errorf("%w for %s: %w", platform.ErrWaiting, workers[index].ID, err)
		}
		return nil
	})
}

func (auditor *Auditor) runAudit() error {
	environment, progress := auditor.maintainer.client.environment, auditor.progress
	progress.startTime, progress.urgentTime = environment.Scheduler.Uptime(), 0
	snapshot, err := environment.ReadCurrentSnapshot()
	if err != nil {
		return err
	}
	workers := auditor.selectWorkers(snapshot)
	inventories := make([]*scopeInventory, len(workers))
	failure := callWorkers(environment, workers, func(index int) (err error) {
		inventories[index], err = transport.CallJSON[*scopeInventory](
			environment.Network, workers[index].FormatTarget(), transport.MethodListScope, baseTimeout, auditor.scope)
		return err
	})
	if snapshot, err = environment.ReadCurrentSnapshot(); err == nil {
		snapshot, err = snapshot.ReadObjects(environment.Meta, auditor.scope.ListRanges()...)
	}
	if err != nil {
		return err
	}
	view := snapshot.BuildView()
	heldByID, otherBytes := map[string][]listedCopy{}, map[string]int64{}
	for _, object := range snapshot.Objects {
		for _, id := range object.Holders {
			heldByID[id] = append(heldByID[id], newListedCopy(object))
		}
	}
	holderIDs, heldCounts := map[string]bool{}, map[string]int{}
	for id, held := range heldByID {
		holderIDs[id], heldCounts[id] = true, len(held)
	}
	for index, worker := range workers {
		if inventory := inventories[index]; inventory == nil || len(inventory.Names) > 0 {
			holderIDs[worker.ID] = true
		}
		if inventory := inventories[index]; inventory != nil {
			otherBytes[worker.ID] = inventory.OtherBytes
		}
	}
	summary := scopeSummary{
		Origins: summarizeOrigins(snapshot), Growths: measureGrowth(snapshot, auditor.maintainer.UploadAge),
		ObjectCount: len(snapshot.Objects), HeldCounts: heldCounts,
	}
	summary.BlockedObjectCount = progress.takeovers.planTakeovers(auditor.maintainer.newTakeoverPlanner(view), snapshot.Objects, otherBytes)
	// Every worker saves the origins, because a salvage trusts them only if no worker lacks them. And each may become
	// the coordinator, so it must learn when the copies that should move have moved.
	if progress.takeovers.includesReceivers || (progress.holderIDs != nil && !summary.Origins.isEqual(progress.origins)) {
		progress.holderIDs = nil
	} else {
		progress.holderIDs = holderIDs
	}
	progress.objectCount, progress.origins = len(snapshot.Objects), summary.Origins
	return cmp.Or(failure, callWorkers(environment, workers, func(index int) error {
		worker, inventory := view.FindWorker(workers[index].ID), inventories[index]
		// Both proofs of garbage need the metadata in which the holder has registered. Emptied or older metadata
		// lacks committed objects.
		if inventory == nil || worker == nil || worker.Incarnation != inventory.Incarnation {
			return nil
		}
		result := &auditResult{
			Scope: auditor.scope, Revision: snapshot.Revision, Incarnation: inventory.Incarnation, ListedAt: inventory.ListedAt,
			IsSalvaging: snapshot.IsSalvaging(), Held: heldByID[worker.ID], Summary: summary,
		}
		if holderIDs[worker.ID] {
			result.Lifetime = 2 * (auditor.computeInterval(progress.objectCount) + MaintenanceInterval)
		}
		result.classifyFiles(snapshot, view, worker, inventory.Names)
		_, err := transport.CallJSON[struct{}](environment.Network, worker.FormatTarget(), transport.MethodSubmitAudit, baseTimeout, result)
		return err
	}))
}

// classifyFiles sets Garbage and Uncommitted. There are two proofs that a file is garbage:
//   - The catalog lacks the object, and the guard in its name shows that no commit can list it any more.
//   - The catalog lists the object elsewhere, and it is readable there.
//
// Metadata that has continued from an old state lacks committed objects until compact has salvaged them.
func (result *auditResult) classifyFiles(snapshot *state.Snapshot, view *state.View, worker *state.Worker, names []string) {
	for _, name := range names {
		if object := snapshot.FindObject(name); object != nil {
			if !slices.Contains(object.Holders, worker.ID) && !keepsFallbackCopy(worker, object, view) {
				result.Garbage = append(result.Garbage, newListedCopy(object))
			}
			continue
		}
		switch guard, isObject := state.ParseObjectGuard(name); {
		case !isObject || state.FindScope(name).LimitTo(snapshot.Settings.CountScopes()) != result.Scope:
		case snapshot.CanCommit(guard):
			result.Uncommitted = append(result.Uncommitted, name)
		case result.IsSalvaging && state.MaySalvageObject(name), snapshot.MayAdoptBlock(name), snapshot.MaySalvagePart(name):
		default:
			result.Garbage = append(result.Garbage, listedCopy{Name: name})
		}
	}
}

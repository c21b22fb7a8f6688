package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// ErrRestartLockUnreadable is wrapped by the error of AcquireRestartLock while the metadata store fails.
var ErrRestartLockUnreadable = errors.New("read the restart lock")

// restartView is what decides whether a node is back after a restart, and whether another one may stop.
type restartView struct {
	*state.Snapshot
	self    *state.Node
	reports map[string]*state.Report
}

func (view restartView) checkRejoined(node *state.Node) error {
	switch report := view.reports[node.ID]; {
	case report == nil || report.Incarnation != node.Incarnation || report.IsStopping || !view.IsReachable(node.ID):
		return fmt.Errorf("%s does not answer the coordinator's polls, or is stopping", node.ID)
	case report.HasUnverifiedCopies:
		return fmt.Errorf("%s has not verified or restored all its copies yet", node.ID)
	}
	return nil
}

// checkReadiness holds a node back only while another one can replace it, which none can after a start of all nodes.
func (view restartView) checkReadiness() error {
	canReplaceSelf := func(other *state.Node) bool {
		lacksRole := slices.ContainsFunc(view.self.Roles, func(role string) bool { return !other.HasRole(role) })
		return !lacksRole && view.checkRejoined(other) == nil && (view.reports[other.ID].Accepting || !other.HasRole(state.RoleCollector))
	}
	if view.reports[view.self.ID] != nil && !slices.ContainsFunc(view.Nodes, canReplaceSelf) {
		return nil
	}
	return view.checkRejoined(view.self)
}

// hasLeft reports whether a node has stopped, its drain has ended, and it only awaits its removal.
func (view restartView) hasLeft(id string) bool {
	objectCounts := getHeldObjectCounts(view.Snapshot, view.reports)
	return view.IsDraining(id) && !view.IsReachable(id) && objectCounts != nil && len(describeDependents(view.Snapshot, id, objectCounts[id])) == 0
}

// checkStopIsSafe fails if this node may have the only available copy of an object, or be needed for the quorum.
func (view restartView) checkStopIsSafe(lock state.RestartLock) error {
	if holder := lock.Holder; holder.ID != view.self.ID && view.IsCurrent(holder) && !view.hasLeft(holder.ID) {
		return fmt.Errorf("%s holds the restart lock, and has not restarted yet", holder.ID)
	}
	for _, other := range view.Nodes {
		sharesRole := func(role string) bool { return view.self.HasRole(role) && other.HasRole(role) }
		if other.ID == view.self.ID || view.hasLeft(other.ID) || !sharesRole(state.RoleWorker) && !sharesRole(state.RoleMeta) {
			continue
		}
		if err := view.checkRejoined(other); err != nil {
			return err
		}
		if problem := view.reports[other.ID].MetadataProblem; problem != "" && sharesRole(state.RoleMeta) {
			return fmt.Errorf("%s: %s", other.ID, problem)
		}
	}
	if problems, _ := listHolderProblems(view.Snapshot, getHeldObjectCounts(view.Snapshot, view.reports)); len(problems) > 0 {
		return errors.New(problems[0])
	}
	return nil
}

// isClusterStopping reports whether all running workers and meta nodes were asked to stop, which no rolling restart does.
func (view restartView) isClusterStopping(lock state.RestartLock) bool {
	return !slices.ContainsFunc(view.Nodes, func(node *state.Node) bool {
		hasRequested := slices.ContainsFunc(lock.Requesters, func(requester state.Process) bool { return requester.ID == node.ID && view.IsCurrent(requester) })
		return (node.HasRole(state.RoleWorker) || node.HasRole(state.RoleMeta)) && view.IsReachable(node.ID) && !hasRequested
	})
}

func (service *Service) readRestartView() (restartView, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return restartView{}, err
	}
	reports, _ := service.fetchReports(snapshot) // Without reports, no node has rejoined.
	return restartView{Snapshot: snapshot, self: &service.environment.Self, reports: reports}, nil
}

// CheckRejoined fails while a rolling restart must wait for this node before it stops the next one.
func (service *Service) CheckRejoined() error {
	view, err := service.readRestartView()
	if err != nil {
		return err
	}
	return view.checkReadiness()
}

// AcquireRestartLock makes one attempt. It returns nil if this process may stop now, and otherwise the reason.
func (service *Service) AcquireRestartLock() error {
	store, self := service.environment.Meta, service.environment.Self.Process
	lock, err := state.ReadRestartLock(store)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRestartLockUnreadable, err)
	}
	view, err := service.readRestartView()
	if err != nil {
		return err
	}
	hasRequested := slices.Contains(lock.Requesters, self)
	if !hasRequested {
		lock.Requesters = append(slices.DeleteFunc(lock.Requesters, func(other state.Process) bool { return !view.IsCurrent(other) }), self)
	}
	refusal := view.checkStopIsSafe(lock)
	if refusal == nil {
		lock.Holder = self
	}
	if refusal == nil || !hasRequested {
		if err := lock.Commit(store); err != nil {
			return err
		}
	}
	if view.isClusterStopping(lock) {
		return nil
	}
	return refusal
}

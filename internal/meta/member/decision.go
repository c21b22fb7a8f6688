package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// lossGenerationStep is added to the generation after an accepted loss, so that a lost disk that
// returns with a generation that no report mentioned still loses every later recovery.
const lossGenerationStep = 1000

var (
	errMissingMember = errors.New("there is no quorum, and a recovery needs every member")
	errPossiblyStale = errors.New("the remaining metadata logs may lack acknowledged writes")
	errNoUsableLog   = errors.New("no member has a usable metadata log, and empty metadata would delete all objects")
)

// logPosition is the end of a log. An Index of 0 means that there is no log.
type logPosition struct {
	// Generation is 0 for a log that release 0.1.0 quarantined, because that discarded the directory's name.
	Generation int64  `json:"generation"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`
}

func (position logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(position.Generation, other.Generation),
		cmp.Compare(position.Term, other.Term), cmp.Compare(position.Index, other.Index))
}

// logReport describes a waiting member, and the highest of its logs that a recovery could start from.
// A member of release 0.1.0 sends only logPosition.
type logReport struct {
	logPosition
	// EtcdClusterID is equal in all logs of one generation.
	EtcdClusterID uint64 `json:"etcd_cluster_id,omitempty"`
	// Revision is that of the database file, which trails the log by a few seconds.
	Revision int64 `json:"revision,omitempty"`
	// Peers holds the addresses of the other voters and learners at the end of the log.
	Peers     []string `json:"peers,omitempty"`
	IsLearner bool     `json:"is_learner,omitempty"`
	// JoiningAddress is that of the learner among Peers, if there is one.
	JoiningAddress string `json:"joining_address,omitempty"`
	// ReservedGeneration is the highest generation that the member has begun to start or to join.
	ReservedGeneration int64 `json:"reserved_generation,omitempty"`
	// AbsentAddress is that of the absence marker at the end of the log, if the directory shows it as committed.
	// Peers omits the marker.
	AbsentAddress string `json:"absent_address,omitempty"`
	// Damage, unless empty, says why the member may have held entries beyond logPosition.
	Damage string `json:"damage,omitempty"`
	// HasClusterID is true if the data directory has ever belonged to a cluster.
	HasClusterID bool `json:"has_cluster_id,omitempty"`
	// IsLossAccepted is true if an operator has selected this log although it may be stale.
	IsLossAccepted bool `json:"is_loss_accepted,omitempty"`

	// The member that collects the reports sets these.
	address, nodeID string
	// removedPeerCount is the number of Peers whose nodes an operator has removed.
	removedPeerCount int
}

func (report logReport) isIntact() bool { return report.Index > 0 && report.Damage == "" }

func (report logReport) String() string {
	text := "no usable log"
	if report.Index > 0 {
		text = fmt.Sprintf("generation=%d term=%d index=%d revision=%d",
			report.Generation, report.Term, report.Index, report.Revision)
	}
	if report.Damage != "" {
		text += " (" + report.Damage + ")"
	}
	return fmt.Sprintf("%s at %s has %s", report.nodeID, report.address, text)
}

// recoveryPlan says which member starts which generation.
type recoveryPlan struct {
	sourceAddress string
	generation    int64
	// mayLoseWrites is true if the plan rests on IsLossAccepted.
	mayLoseWrites bool
	// secondAddress, unless empty, is the member that must join before any other, because its log has a marker.
	secondAddress string
}

// findAbsentMember returns the address of the member whose log a recovery does not need, or "". reports
// may be those of any members. The package comment has the argument, in step 4.
func findAbsentMember(reports []logReport) string {
	hasReported := map[string]bool{}
	var highest logReport
	for _, report := range reports {
		hasReported[report.address] = true
		if report.isIntact() && report.compare(highest.logPosition) > 0 {
			highest = report
		}
	}
	absentAddress := highest.AbsentAddress
	// The roster cannot replace this check: a voter that it lists as removed may have left after a later admission.
	isMissing := func(peer string) bool { return !hasReported[peer] || peer == absentAddress }
	for _, report := range reports {
		confirmsAbsence := report.AbsentAddress == absentAddress && !slices.ContainsFunc(report.Peers, isMissing)
		if report.isIntact() && report.address != absentAddress && !confirmsAbsence {
			return ""
		}
	}
	return absentAddress
}

// decideRecovery plans the next generation, given the report of every member of the roster that is not absent.
// The result depends neither on their order nor on a report of the absent member, which only some may have.
// An error tells the operator why no log is selected, and what to do.
func decideRecovery(reports []logReport) (recoveryPlan, error) {
	absentAddress := findAbsentMember(reports)
	isAbsent := func(report logReport) bool { return report.address == absentAddress }
	reports = slices.DeleteFunc(resolveGenerations(reports), isAbsent)
	slices.SortFunc(reports, func(left, right logReport) int {
		return cmp.Or(right.compare(left.logPosition), cmp.Compare(left.address, right.address))
	})
	plan, err := selectSourceLog(reports)
	for _, report := range reports {
		if err == nil && report.AbsentAddress != "" && report.address != plan.sourceAddress {
			plan.secondAddress = cmp.Or(plan.secondAddress, report.address)
		}
	}
	return plan, err
}

// selectSourceLog takes reports in descending order.
func selectSourceLog(reports []logReport) (recoveryPlan, error) {
	highest := reports[0]
	lastGeneration := highest.Generation
	for _, report := range reports {
		lastGeneration = max(lastGeneration, report.ReservedGeneration)
	}
	plan := recoveryPlan{sourceAddress: highest.address, generation: lastGeneration + 1}
	if highest.Index == 0 {
		hasHistory := func(report logReport) bool { return report.HasClusterID || report.Damage != "" }
		if slices.ContainsFunc(reports, hasHistory) {
			return recoveryPlan{}, fmt.Errorf("%w: %s. Check that each meta node has its volume and lists the others "+
				"in --join. If the logs are gone, start all nodes with empty data directories and run "+
				"'spanfold restore'", errNoUsableLog, formatReports(reports))
		}
		return plan, nil
	}
	if index := slices.IndexFunc(reports, logReport.isIntact); index >= 0 && isProvablyComplete(reports[index], reports) {
		plan.sourceAddress = reports[index].address
		return plan, nil
	}
	accepted := slices.DeleteFunc(slices.Clone(reports), func(report logReport) bool {
		return !report.IsLossAccepted || report.Index == 0
	})
	if len(accepted) != 1 {
		return recoveryPlan{}, explainPossibleLoss(reports)
	}
	generation := lastGeneration + lossGenerationStep
	return recoveryPlan{sourceAddress: accepted[0].address, generation: generation, mayLoseWrites: true}, nil
}

// resolveGenerations returns a copy of reports in which a log without a generation has that of the other logs
// of its etcd cluster. If it still cannot be ordered against every other log, it counts as damaged.
func resolveGenerations(reports []logReport) []logReport {
	resolved := slices.Clone(reports)
	for index := range resolved {
		report := &resolved[index]
		if report.Index == 0 || report.Generation != 0 {
			continue
		}
		hasOtherCluster := false
		for _, other := range reports {
			if other.EtcdClusterID == report.EtcdClusterID {
				report.Generation = max(report.Generation, other.Generation)
			} else if other.Index > 0 {
				hasOtherCluster = true
			}
		}
		if report.Generation == 0 && hasOtherCluster {
			report.Damage = cmp.Or(report.Damage, "release 0.1.0 quarantined this log, so its generation is unknown")
		}
	}
	return resolved
}

// isProvablyComplete reports whether highest, the highest intact log in reports, holds every acknowledged entry.
func isProvablyComplete(highest logReport, reports []logReport) bool {
	isIntact, hasDamage := map[string]bool{}, false
	for _, report := range reports {
		if report.isIntact() {
			isIntact[report.address] = true
		}
		hasDamage = hasDamage || report.Damage != ""
	}
	// No write waits for a learner, so its log proves nothing by itself.
	if len(isIntact) == 1 && highest.IsLearner {
		return false
	}
	// A member that was removed without a quorum sends no report, but is still among the log's peers.
	lostCount := max(len(reports), 1+len(highest.Peers)) - len(isIntact)
	// The intact log of a former member, which highest does not list, is no substitute for a peer's log. Each peer
	// that is neither removed nor intact at its address may be one of the members that report no intact log.
	unconfirmedCount := -highest.removedPeerCount
	for _, address := range highest.Peers {
		if !isIntact[address] {
			unconfirmedCount++
		}
	}
	lostCount = max(lostCount, highest.removedPeerCount+min(max(unconfirmedCount, 0), len(reports)-len(isIntact)))
	if lostCount <= 1 {
		return true
	}
	// The first entry that highest lacks would be on one of its voters. If those are all intact,
	// the empty members have not joined yet, as while a cluster is created or enlarged.
	hasLostPeer := slices.ContainsFunc(highest.Peers, func(address string) bool {
		return !isIntact[address] && address != highest.JoiningAddress
	})
	return !hasLostPeer && !hasDamage
}

func formatReports(reports []logReport) string {
	descriptions := make([]string, len(reports))
	for index, report := range reports {
		descriptions[index] = report.String()
	}
	return strings.Join(descriptions, "; ")
}

// explainPossibleLoss takes reports in descending order.
func explainPossibleLoss(reports []logReport) error {
	suggested := reports[0]
	var addresses []string
	for _, report := range reports {
		addresses = append(addresses, report.address)
		if report.Generation == 0 && report.Revision > suggested.Revision {
			suggested = report
		}
	}
	slices.Sort(addresses)
	return fmt.Errorf("%w: %s. Restart a member with its original disk. Or stop all nodes, "+
		"start only the meta nodes, and run 'spanfold node recover %s --accept-data-loss --join %s'",
		errPossiblyStale, formatReports(reports), suggested.nodeID, strings.Join(addresses, ","))
}

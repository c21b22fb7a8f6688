package monitoring

import (
	"strconv"

	"github.com/spanfold/spanfold/internal/pipeline/ingest"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

// maxNamedCount bounds the rules that one metric of one node names.
const maxNamedCount = 100

var (
	nodeInfo          = defineMetric("spanfold_node_info", "1 once the node has joined the cluster.", "node", "zone")
	nodeReady         = defineMetric("spanfold_ready", "1 if /readyz succeeds for the role.", "role")
	stepFailing       = defineMetric("spanfold_step_failing", "1 for each background step that has failed for 5 s or more.", "step")
	diskFree          = defineMetric("spanfold_disk_free_bytes", "Free space of the data directory's file system.")
	diskReserved      = defineMetric("spanfold_disk_reserved_bytes", "Free space below which the node takes no new spans.")
	diskFailing       = defineMetric("spanfold_disk_failing", "1 if the disk is read-only or stalled, or has returned an I/O error in the last 10 minutes.")
	acceptedSpans     = defineMetric("spanfold_accepted_spans_total", "Spans that this collector has acknowledged, including retried copies.")
	rejectedSpans     = defineMetric("spanfold_rejected_spans_total", "Spans that this collector has rejected as invalid or out_of_window.", "reason")
	rejectedByService = defineMetric("spanfold_service_rejected_spans",
		"Spans rejected in the last minute. For each reason it names 256 services, and sums the rest as (other).", "service", "reason")
	failedRequests = defineMetric("spanfold_failed_requests_total",
		"OTLP requests that failed as a whole. Clients retry those that are refused, overloaded, interrupted or above a quota, and drop those that are unauthorized, too_large or malformed.", "reason")
	certificateExpiry = defineMetric("spanfold_certificate_expiry_timestamp_seconds",
		"Unix time at which the node's certificate or a CA of its chain expires. It is absent without --tls-dir.")
	peerBytes = defineMetric("spanfold_peer_bytes_total",
		"Bytes of the requests and responses of this node's calls to other nodes, without those of etcd. crosses_zone is true if the nodes differ in --zone.",
		"method", "crosses_zone")
	reducedSpans = defineMetric("spanfold_reduced_spans_total",
		"Spans that this node has reduced. The outcome is folded, duplicate, or the reason for storing the span raw.", "outcome")
	ruleRawSpans = defineMetric("spanfold_rule_raw_spans",
		"Spans of the last minute that exceeded a rule's cardinality budget (reason cardinality) or were stored for a keep or sample rule (reason rule), for the 100 highest rules of each reason.", "rule", "team", "reason")
	teamRawSpans  = defineMetric("spanfold_team_raw_spans", "Spans that a team with a raw budget kept raw in the last minute, over all nodes. One worker reports it.", "team")
	teamRawBudget = defineMetric("spanfold_team_raw_budget_spans", "The raw budget of each team in spanfold_team_raw_spans.", "team")
	exportLag     = defineMetric("spanfold_export_lag_seconds", "Age of the oldest data that this worker has yet to "+
		"send for forward, write, write_counters, write_partial, write_large or write_partial_large.", "export")
)

func (output scrape) addNodeMetrics(observation *roles.Observation) {
	output.addSample(nodeInfo, 1, observation.Self.ID, observation.Self.Zone)
	isReported := map[string]bool{} // Several loops can run one step, and a repeated series fails the whole scrape.
	for _, failure := range observation.LoopFailures {
		if !isReported[failure.Name] {
			output.addSample(stepFailing, 1, failure.Name)
		}
		isReported[failure.Name] = true
	}
	if freeBytes, err := observation.Disk.MeasureFreeBytes(); err == nil { // The step "check disk space" reports the error.
		output.addSample(diskFree, float64(freeBytes))
	}
	output.addSample(diskReserved, float64(observation.ReservedDiskBytes))
	output.addBoolean(diskFailing, observation.DiskIsFailing)
	if observation.Ingest != nil {
		output.addIngestMetrics(observation)
	}
	output.addSample(reducedSpans, float64(observation.Reduced.Folded), "folded")
	output.addSample(reducedSpans, float64(observation.Reduced.Duplicate), "duplicate")
	for reason := traceblock.ReasonNone + 1; reason < traceblock.ReasonCount; reason++ {
		output.addSample(reducedSpans, float64(observation.Reduced.Raw[reason]), reason.String())
	}
	output.addRawUsage(observation.RawUsage)
	output.addStepMetrics(observation.Steps)
	for _, team := range observation.Teams {
		output.addSample(teamRawSpans, float64(team.SpanCount), team.Team)
		output.addSample(teamRawBudget, float64(team.Budget), team.Team)
	}
	for kind, lagSeconds := range observation.ExportLagSeconds {
		output.addSample(exportLag, float64(lagSeconds), string(kind))
	}
}

func (output scrape) addNetworkMetrics(network *transport.TCP) {
	for path, byteCount := range network.GetByteCounts() {
		output.addSample(peerBytes, float64(byteCount), path.Method, strconv.FormatBool(path.CrossesZone))
	}
}

func (output scrape) addIngestMetrics(observation *roles.Observation) {
	statistics := observation.Ingest
	output.addSample(acceptedSpans, float64(statistics.AcceptedSpanCount.Load()))
	for index, reason := range ingest.RejectionReasons {
		rejections := &statistics.Rejections[index]
		output.addSample(rejectedSpans, float64(rejections.SpanCount.Load()), reason)
		for service, spanCount := range rejections.ByService.SumForScrape(observation.Uptime) {
			output.addSample(rejectedByService, float64(spanCount), service, reason)
		}
	}
}

func (output scrape) addRawUsage(usage rawbudget.Usage) {
	overVersions := rawbudget.Usage{}
	for key, spanCount := range usage {
		overVersions[rawbudget.RuleKey{Name: key.Name, Team: key.Team, Keep: key.Keep}] += spanCount
	}
	namedCounts := map[traceblock.Reason]int{}
	for _, rule := range overVersions.ListDescending() {
		reason := traceblock.ReasonCardinality
		if rule.Keep {
			reason = traceblock.ReasonRule
		}
		if namedCounts[reason]++; namedCounts[reason] <= maxNamedCount {
			output.addSample(ruleRawSpans, float64(rule.SpanCount), rule.Name, rule.Team, reason.String())
		}
	}
}

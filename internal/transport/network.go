// Package transport carries remote procedure calls between nodes.
package transport

import (
	"encoding/json"
	"fmt"
	"time"
)

// Method identifies a remote procedure. The values are part of the wire format.
type Method uint8

// The remote procedures. Each is idempotent, because a network may deliver a request twice.
const (
	MethodPoll Method = iota + 1
	MethodAppendStream
	MethodReadStream
	MethodPutObject
	MethodReadObject
	MethodDiscardObject
	MethodGetDigests
	MethodGetVerdicts
	MethodGetTraceSummary
	MethodGetNodeReports
	MethodPinSnapshot
	MethodSearchTraces
	MethodListTags
	MethodPreviewRules
	MethodGetRawUsage
	MethodGetProcess
	MethodListCopies
	MethodListHeldRecords
	MethodGetHeldSpans
	MethodProbeNodes
	MethodMeasureCopy
	MethodSearchObjects
	MethodListKnownWorkers
	MethodFindUpload
	MethodListKnownOrigins
	MethodListScope
	MethodSubmitAudit
	MethodRequestAudit
	MethodTakeOverCopy
	MethodHeartbeat
	MethodFinalizeRows
	MethodMeasureRows
	MethodListStreamRanges
	MethodSubmitOutput
	MethodAwaitOutput
	MethodGetDigestChunk
	MethodRelayDigests
	MethodRelayVerdicts
	MethodBuildBlock
	MethodFinalizeLargeWindow
	MethodConfirmNodes
	MethodCommitBatched
	MethodPlanDeregistration
	MethodEstimateFilters
	MethodQueryMetrics
	MethodRelayPolls
	MethodRelayProbes
	MethodGetStepDelays
	MethodGetTeamUsage
	methodCount
)

// methodNames holds the label values of the monitoring metrics.
var methodNames = [methodCount]string{
	MethodPoll:            "poll",
	MethodAppendStream:    "append_stream",
	MethodReadStream:      "read_stream",
	MethodPutObject:       "put_object",
	MethodReadObject:      "read_object",
	MethodDiscardObject:   "discard_object",
	MethodGetDigests:      "get_digests",
	MethodGetVerdicts:     "get_verdicts",
	MethodGetTraceSummary: "get_trace_summary",
	MethodGetNodeReports:  "get_node_reports",
	MethodPinSnapshot:     "pin_snapshot",
	MethodSearchTraces:    "search_traces",
	MethodEstimateFilters: "estimate_filters",
	MethodQueryMetrics:    "query_metrics",
	MethodListTags:        "list_tags",
	MethodPreviewRules:    "preview_rules",
	MethodGetRawUsage:     "get_raw_usage",
	MethodGetProcess:      "get_process",
	MethodListCopies:      "list_copies",
	MethodListHeldRecords: "list_held_records",
	MethodGetHeldSpans:    "get_held_spans",
	MethodProbeNodes:      "probe_nodes",
	MethodMeasureCopy:     "measure_copy",
	MethodSearchObjects:   "search_objects",
	MethodListScope:       "list_scope",
	MethodSubmitAudit:     "submit_audit",
	MethodRequestAudit:    "request_audit",
	MethodTakeOverCopy:    "take_over_copy",
	MethodHeartbeat:       "heartbeat",
	MethodFinalizeRows:    "finalize_rows",
	MethodMeasureRows:     "measure_rows",

	MethodFinalizeLargeWindow: "finalize_large_window",
	MethodConfirmNodes:        "confirm_nodes",
	MethodGetTeamUsage:        "get_team_usage",
	MethodGetStepDelays:       "get_step_delays",

	MethodCommitBatched:      "commit_batched",
	MethodRelayPolls:         "relay_polls",
	MethodRelayProbes:        "relay_probes",
	MethodPlanDeregistration: "plan_deregistration",

	MethodGetDigestChunk: "get_digest_chunk",
	MethodRelayDigests:   "relay_digests",
	MethodRelayVerdicts:  "relay_verdicts",
	MethodBuildBlock:     "build_block",

	MethodListKnownWorkers: "list_known_workers",
	MethodFindUpload:       "find_upload",
	MethodListKnownOrigins: "list_known_origins",
	MethodListStreamRanges: "list_stream_ranges",
	MethodSubmitOutput:     "submit_output",
	MethodAwaitOutput:      "await_output",
}

// Handler serves one call. It must not retain request after it returns.
type Handler func(request []byte) (response []byte, err error)

// Network connects one node to the others.
type Network interface {
	// Call sends the concatenation of requestParts and returns a response that the caller owns.
	// The handler's error arrives as a *RemoteError. After any other error the handler may have run,
	// or may run later. target is a result of FormatTarget: no other node runs a handler for the call.
	//
	// timeout limits the time without progress: that for each 256 KiB of the request or response, and for the handler.
	// Only for MethodAppendStream does it limit the whole call.
	Call(target string, method Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error)
	// CallCancelable is Call, which also fails with the cause of cancellation once that is canceled.
	CallCancelable(cancellation *Cancellation, target string, method Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error)
	Handle(method Method, handler Handler)
}

// RemoteError is an error that a handler returned.
type RemoteError struct {
	Address string
	Message string
}

func (failure *RemoteError) Error() string {
	return fmt.Sprintf("node at %s: %s", failure.Address, failure.Message)
}

// CallJSON calls a procedure that was registered with HandleJSON.
func CallJSON[Response any](network Network, target string, method Method, timeout time.Duration, request any) (Response, error) {
	var response Response
	encoded, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	if encoded, err = network.Call(target, method, timeout, encoded); err != nil {
		return response, err
	}
	err = json.Unmarshal(encoded, &response)
	return response, err
}

// HandleJSON registers a procedure whose request and response are JSON.
func HandleJSON[Request, Response any](network Network, method Method, handler func(Request) (Response, error)) {
	network.Handle(method, func(encoded []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		response, err := handler(request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
}

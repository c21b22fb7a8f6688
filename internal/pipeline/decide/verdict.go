package decide

import (
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A verdict call waits at the server for all its verdicts. After catchUpTimeout it accepts those of a prefix, and
// after verdictWaitTimeout without any it fails.
const verdictWaitTimeout = 5 * time.Second

// VerdictRequest asks for the verdicts of both passes over one stream. A range selects the records that start in it.
type VerdictRequest struct {
	Evaluated, Released stream.Range
	// Release is the condition under which Released was released.
	Release state.Release
	// splitCount selects the layout for which the caller collects answers. A partition answers only in its own.
	splitCount int
}

func (request VerdictRequest) needsEvaluation() bool {
	return request.Evaluated.Start < request.Evaluated.End
}

func (request VerdictRequest) needsRelease() bool {
	return request.Released.Start < request.Released.End
}

// Verdicts is one partition's answer to a VerdictRequest.
type Verdicts struct {
	// CommittedPosition limits both ranges.
	CommittedPosition int64
	// Evaluated has a keep reason only if that is committed, so the trace can serve as an exemplar.
	Evaluated VerdictList
	// Released is empty unless IsReleased, which is true once the releasing cut is decided.
	Released   VerdictList
	IsReleased bool
}

func encodeFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

func (request VerdictRequest) appendEncoded(buffer []byte) []byte {
	return codec.AppendVarints(request.Released.AppendEncoded(request.Evaluated.AppendEncoded(buffer)),
		request.Release.Cut, encodeFlag(request.Release.IsUnconfirmed), int64(request.splitCount))
}

func decodeVerdictRequest(decoder *codec.Decoder) VerdictRequest {
	request := VerdictRequest{Evaluated: stream.DecodeRange(decoder), Released: stream.DecodeRange(decoder)}
	request.Release = state.Release{Cut: decoder.ReadVarint(), IsUnconfirmed: decoder.ReadVarint() != 0}
	request.splitCount = int(decoder.ReadVarint())
	return request
}

func encodeRequests(partition int, requests ...VerdictRequest) []byte {
	encoded := codec.AppendVarints(nil, int64(partition))
	for _, request := range requests {
		encoded = request.appendEncoded(encoded)
	}
	return encoded
}

func (verdicts *Verdicts) encodeResponse() []byte {
	response := codec.AppendVarints(nil, verdicts.CommittedPosition, encodeFlag(verdicts.IsReleased))
	return verdicts.Released.appendEncoded(verdicts.Evaluated.appendEncoded(response))
}

func decodeVerdicts(response []byte) (Verdicts, error) {
	decoder := codec.NewDecoder(response)
	verdicts := Verdicts{CommittedPosition: decoder.ReadVarint(), IsReleased: decoder.ReadVarint() != 0}
	verdicts.Evaluated, verdicts.Released = decodeVerdictList(&decoder), decodeVerdictList(&decoder)
	return verdicts, decoder.Err()
}

// handleVerdicts waits until it can answer any of the requests, and leaves the answers to the others empty.
func (service *Service) handleVerdicts(encoded []byte) ([]byte, error) {
	decoder := codec.NewDecoder(encoded)
	partition, requests := int(decoder.ReadVarint()), []VerdictRequest{decodeVerdictRequest(&decoder)}
	for decoder.HasMore() {
		requests = append(requests, decodeVerdictRequest(&decoder))
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	canAnswer := (*verdictTable).hasFinalAnswer
	canAnswerAny := func(table *verdictTable) bool {
		return slices.ContainsFunc(requests, func(request VerdictRequest) bool { return canAnswer(table, request) })
	}
	served, err := service.waitForPublication(partition, catchUpTimeout, canAnswerAny)
	if err != nil || !canAnswerAny(served.table) {
		canAnswer = func(table *verdictTable, request VerdictRequest) bool {
			return table.hasFinalAnswer(request) || table.hasPartialAnswer(request)
		}
		served, err = service.waitForPublication(partition, verdictWaitTimeout-catchUpTimeout, canAnswerAny)
	}
	if err != nil {
		return nil, err
	}
	if !canAnswerAny(served.table) {
		return nil, fmt.Errorf("partition %d of decide is behind in stream %d", partition, requests[0].Evaluated.ID)
	}
	var response []byte
	for _, request := range requests {
		var answer []byte
		if canAnswer(served.table, request) {
			verdicts := served.table.listVerdicts(request)
			answer = verdicts.encodeResponse()
		}
		response = codec.AppendBytes(response, answer)
	}
	return response, nil
}

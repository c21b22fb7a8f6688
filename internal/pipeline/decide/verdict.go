package decide

import (
	"fmt"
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

func (request VerdictRequest) encodeFor(partition int) []byte {
	return codec.AppendVarints(request.Released.AppendEncoded(request.Evaluated.AppendEncoded(nil)),
		request.Release.Cut, encodeFlag(request.Release.IsUnconfirmed), int64(partition))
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

func (service *service) handleVerdicts(encoded []byte) ([]byte, error) {
	decoder := codec.NewDecoder(encoded)
	request := VerdictRequest{Evaluated: stream.DecodeRange(&decoder), Released: stream.DecodeRange(&decoder)}
	request.Release = state.Release{Cut: decoder.ReadVarint(), IsUnconfirmed: decoder.ReadVarint() != 0}
	partition := int(decoder.ReadVarint())
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	hasFinalAnswer := func(table *verdictTable) bool { return table.hasFinalAnswer(request) }
	hasAnswer := func(table *verdictTable) bool {
		return table.hasFinalAnswer(request) || table.hasPartialAnswer(request)
	}
	served, err := service.waitForPublication(partition, catchUpTimeout, hasFinalAnswer)
	if err != nil || !hasAnswer(served.table) {
		served, err = service.waitForPublication(partition, verdictWaitTimeout-catchUpTimeout, hasAnswer)
	}
	if err != nil {
		return nil, err
	}
	if !hasAnswer(served.table) {
		return nil, fmt.Errorf("partition %d of decide is behind in stream %d", partition, request.Evaluated.ID)
	}
	verdicts := served.table.listVerdicts(request)
	return verdicts.encodeResponse(), nil
}

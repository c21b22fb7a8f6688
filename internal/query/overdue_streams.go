package query

import "github.com/spanfold/spanfold/internal/state"

// maxUsualAnswerAgeSeconds allows for an answer that misses its tick, as one among hundreds often does.
const maxUsualAnswerAgeSeconds = 3

// listOverdueStreams returns record.UnansweredStreams, unless every stream has answered recently.
func listOverdueStreams(record *state.Coordinator) []state.StreamID {
	if record.ClusterTime-record.Latest.CoveredTime <= maxUsualAnswerAgeSeconds {
		return nil
	}
	return record.UnansweredStreams
}

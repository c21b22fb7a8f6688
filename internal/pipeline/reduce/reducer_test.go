package reduce

import (
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

func TestFlushUsesOnlyWhatEveryPartitionHasAnswered(t *testing.T) {
	for name, test := range map[string]struct {
		evaluatedStart int64
		slowest        decide.Verdicts
		// expectedEnds holds the ends of both passes, or zeros if the flush must wait.
		expectedEnds [2]int64
	}{
		"both passes":                 {40, decide.Verdicts{CommittedPosition: 60, IsReleased: true}, [2]int64{50, 20}},
		"a part is committed":         {40, decide.Verdicts{CommittedPosition: 45, IsReleased: true}, [2]int64{45, 20}},
		"nothing new is committed":    {40, decide.Verdicts{CommittedPosition: 40, IsReleased: true}, [2]int64{}},
		"the release is not decided":  {40, decide.Verdicts{CommittedPosition: 60}, [2]int64{50, 10}},
		"only the release is left":    {50, decide.Verdicts{CommittedPosition: 60, IsReleased: true}, [2]int64{50, 20}},
		"and is not decided":          {50, decide.Verdicts{CommittedPosition: 60}, [2]int64{}},
		"evaluation precedes release": {10, decide.Verdicts{CommittedPosition: 15, IsReleased: true}, [2]int64{15, 15}},
	} {
		request := decide.VerdictRequest{
			Evaluated: stream.Range{Start: test.evaluatedStart, End: 50}, Released: stream.Range{Start: 10, End: 20},
		}
		var actual [2]int64
		limited, err := limitRequest(request, []decide.Verdicts{test.slowest, {CommittedPosition: 90, IsReleased: true}})
		if err == nil {
			actual = [2]int64{limited.Evaluated.End, limited.Released.End}
		}
		if actual != test.expectedEnds {
			t.Errorf("%s: the passes end at %v with error %v, expected %v", name, actual, err, test.expectedEnds)
		}
	}
}

package promapi

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestTimeoutCannotExceedMetadataHistory(t *testing.T) {
	for timeout, isValid := range map[time.Duration]bool{meta.HistoryDuration: true, meta.HistoryDuration + time.Second: false} {
		if err := (Limits{MaxSamples: 1, MaxSeries: 1, MaxConcurrency: 1, Timeout: timeout}).Validate(); (err == nil) != isValid {
			t.Errorf("timeout=%s: error is %v, expected valid=%t", timeout, err, isValid)
		}
	}
}

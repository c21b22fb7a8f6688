package load

import (
	"testing"
	"time"
)

func TestSilentCollectorGetsOnlyProbesUntilItAnswers(t *testing.T) {
	var health collectorHealth
	checkAdmission := func(second int64, expected bool) {
		t.Helper()
		if actual := health.admitRequest(time.Unix(second, 0), 2*time.Second); actual != expected {
			t.Errorf("admitRequest at second %d is %t, expected %t", second, actual, expected)
		}
	}
	checkAdmission(100, true)
	checkAdmission(101, true)
	checkAdmission(102, false)
	checkAdmission(105, true)
	checkAdmission(106, false)
	health.recordOutcome(OutcomeAcknowledged)
	checkAdmission(107, true)
	health.recordOutcome(OutcomeRefused)
	checkAdmission(108, false)
}

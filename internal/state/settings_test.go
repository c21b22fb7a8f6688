package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// releasedRecord is the settings record of release 0.2.0 with its default flags.
const releasedRecord = `{"window":60000000000,"lateness":600000000000,"max_clock_skew":600000000000,
	"flush_interval":10000000000,"trace_memory":900000000000,"sample_ratio":0.03,"partitions":6}`

func decodeSettings(t *testing.T, encoded []byte) state.Settings {
	t.Helper()
	settings, err := state.Decode[state.Settings](meta.Entry{Value: encoded})
	if err != nil {
		t.Fatal(err)
	}
	return *settings
}

func TestOnlyRecordWithoutHoldGetsTheDefault(t *testing.T) {
	settings := decodeSettings(t, []byte(releasedRecord))
	if settings.Hold != 30*time.Second {
		t.Errorf("the hold of release 0.2.0 is %s, expected 30s", settings.Hold)
	}
	settings.Hold = 2 * time.Minute
	if actual := decodeSettings(t, state.Encode(settings)); actual != settings {
		t.Errorf("the decoded settings are %+v, expected %+v", actual, settings)
	}
}

func TestHoldRangeOfReleaseBuild(t *testing.T) {
	for _, testCase := range []struct {
		hold, flushInterval time.Duration
		expected            string
	}{
		{29 * time.Second, time.Second, "--hold=29s: expected whole seconds from 30s to 10m0s"},
		{30 * time.Second, time.Second, "<nil>"},
		{61 * time.Second, time.Second, "--hold=1m1s: expected at most 60 times --flush-interval=1s"},
		{600 * time.Second, 10 * time.Second, "<nil>"},
		{601 * time.Second, time.Minute, "--hold=10m1s: expected whole seconds from 30s to 10m0s"},
	} {
		settings := decodeSettings(t, []byte(releasedRecord))
		settings.Hold, settings.FlushInterval = testCase.hold, testCase.flushInterval
		if actual := fmt.Sprint(settings.Validate()); !strings.Contains(actual, testCase.expected) {
			t.Errorf("%s: error is %q, expected %q", settings.FormatFlags(), actual, testCase.expected)
		}
	}
}

//go:build failpoints

package simulation_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

// A defect applies to the whole process, so this test must not be parallel.
func TestDefectsOfAcknowledgmentAreDetected(t *testing.T) {
	const maxSeedCount = 50
	for _, defect := range []failpoint.Defect{
		failpoint.AcknowledgeAfterOneSync, failpoint.AcknowledgeAfterEarlierSync,
	} {
		t.Run(string(defect), func(t *testing.T) {
			dataDirectory := t.TempDir()
			controlDirectory := dataDirectory + failpoint.DirectorySuffix
			path := filepath.Join(controlDirectory, string(defect))
			if err := errors.Join(os.Mkdir(controlDirectory, 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
				t.Fatal(err)
			}
			failpoint.Enable(dataDirectory)
			defer failpoint.Enable(t.TempDir())
			for seed := range uint64(maxSeedCount) {
				err := errors.Join(newCluster(seed).runToCompletion(runPowerLossAtAcknowledgment)...)
				if err != nil && strings.Contains(err.Error(), string(verify.CheckKeptTrace)) {
					t.Logf("seed=%d: %v", seed, err)
					return
				}
			}
			t.Errorf("none of %d seeds has a violation of %s, expected one", maxSeedCount, verify.CheckKeptTrace)
		})
	}
}

package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestStartKeepsForeignDescriptionFile(t *testing.T) {
	const expected = `{"name": "production"}`
	directory := t.TempDir()
	otlptest.CheckNoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(expected), 0o600))
	_, err := Start(t.Context(), Options{DataDirectory: directory, Executable: filepath.Join(directory, "absent")})
	actual, readErr := os.ReadFile(filepath.Join(directory, "cluster.json"))
	otlptest.CheckNoError(t, readErr)
	if string(actual) != expected || !strings.Contains(fmt.Sprint(err), "use another --data-dir") {
		t.Errorf("the file is %q and the error %v, expected %q and a refusal", actual, err, expected)
	}
}

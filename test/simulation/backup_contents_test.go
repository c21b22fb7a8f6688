package simulation_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/state"
)

// listSetFields returns the names of the nonzero fields that a restore does not reset.
func listSetFields(contents state.Contents) (names []string) {
	contents.PrecedingCut = 0
	for index, field := range reflect.VisibleFields(reflect.TypeOf(contents)) {
		if !reflect.ValueOf(contents).Field(index).IsZero() {
			names = append(names, field.Name)
		}
	}
	return names
}

// A backup converts decide's log as the expiry does, so their objects need the same catalog fields.
func TestBackupDescribesLogLikeItsExpiry(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.sendHealthyChildren(pcommon.TraceID{0x00, 0x53, 0x49, 0x12})
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(10 * time.Second)
		files, err := cluster.saveBackup()
		manifest, decodeErr := backup.DecodeManifest(files[backup.ManifestFileName])
		if cluster.failures = append(cluster.failures, err, decodeErr); decodeErr != nil {
			return
		}
		cluster.sleep(5 * time.Minute)
		for _, collection := range []state.Collection{state.CollectionArchive, state.CollectionFolded} {
			expired := cluster.readSnapshot().ListObjects(collection)
			index := slices.IndexFunc(manifest.Entries, func(entry backup.Entry) bool {
				return strings.HasPrefix(entry.Name, string(collection))
			})
			if index < 0 || len(expired) == 0 {
				t.Errorf("%s: the entry's index is %d and the catalog has %d objects, expected one of each", collection, index, len(expired))
				continue
			}
			actual, expected := listSetFields(manifest.Entries[index].Contents), listSetFields(expired[0].Contents)
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: the backup sets %v, expected %v", collection, actual, expected)
			}
		}
	}, setShortTimeouts)
}

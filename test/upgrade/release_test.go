package upgrade

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// The files in the directory of a release.
const (
	crashArchive    = "crash.tar.zst"
	bucketArchive   = "bucket.tar.zst"
	backupArchive   = "backup.tar.zst"
	restoredArchive = "restored.tar.zst"
	// spansFile holds every span that the release admitted, and responsesFile its responses once it had recovered.
	spansFile     = "spans.json"
	responsesFile = "responses.txt"
	// futureArchive is a second crash, after downtime. Its future objects identify the spans of futureSpansFile.
	futureArchive   = "future.tar.zst"
	futureSpansFile = "future-spans.json"
)

// release is a version number, and the name of the directory with its fixtures.
type release string

// legacyRelease has the legacy rule semantics, and no folded index, future objects or node identity.
const legacyRelease release = "0.1.0"

var releases = []release{legacyRelease, "0.2.0", "0.3.0", "0.4.0"}

func listReleasesFrom(first release) []release { return releases[slices.Index(releases, first):] }

func (version release) formatPath(name string) string {
	return filepath.Join("testdata", string(version), name)
}

func (version release) extractArchive(t *testing.T, name string) string {
	t.Helper()
	return clustertest.ExtractArchive(t, version.formatPath(name))
}

// runForReleases runs one cluster test per version. They mostly wait, so they share one slot of -parallel.
func runForReleases(t *testing.T, versions []release, check func(*testing.T, release)) {
	if testing.Short() {
		t.Skip("this test starts a cluster")
	}
	t.Parallel()
	var subtests sync.WaitGroup
	for _, version := range versions {
		subtests.Go(func() { t.Run(string(version), func(t *testing.T) { check(t, version) }) })
	}
	subtests.Wait()
}

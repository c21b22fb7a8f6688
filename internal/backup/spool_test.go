package backup

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestManifestEncoderEqualsWholeEncoding(t *testing.T) {
	for _, entryCount := range []int{0, 1, 30_000} {
		var encoder manifestEncoder
		manifest := Manifest{ClusterID: "<cluster>", Entries: []Entry{}}
		for index := range entryCount {
			entry := Entry{Name: fmt.Sprintf("blocks.0.%080d", index), Contents: state.Contents{MaxTime: int64(index)}}
			manifest.Entries = append(manifest.Entries, entry)
			encoder.addEntry(entry)
		}
		size, writeFile, err := encoder.encodeFile(manifest)
		otlptest.CheckNoError(t, err)
		var actual bytes.Buffer
		otlptest.CheckNoError(t, writeFile(&actual))
		if expected := encodeManifest(&manifest); !bytes.Equal(actual.Bytes(), expected) || size != int64(len(expected)) {
			t.Errorf("%d entries: the file has size=%d and is %.300s, expected %d bytes: %.300s", entryCount, size, &actual, len(expected), expected)
		}
	}
}

func TestManyPresentObjectsAreSentAsHashes(t *testing.T) {
	names := make([]string, maxNamedObjectCount+1)
	for index := range names {
		names[index] = fmt.Sprint("blocks.0.", index)
	}
	var request api.BackupRequest
	setPresentObjects(&request, names)
	isPresent := newPresenceTest(request)
	if len(request.PresentObjects) > 0 || !isPresent(names[0]) || !isPresent(names[maxNamedObjectCount]) || isPresent("blocks.1.0") {
		t.Errorf("the request has %d names and %d bytes of hashes, expected only hashes that select its objects", len(request.PresentObjects), len(request.PresentHashes))
	}
}

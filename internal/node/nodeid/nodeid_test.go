package nodeid

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const segmentPath = "streams/0000000000000007.0000000000000000.v1"

// newMetadata returns the workers a, b and c, each pair of which holds one object, the collectors d and e,
// which share a stream, and a node that holds nothing.
func newMetadata(t *testing.T) meta.Store {
	var writes []meta.Write
	addRecord := func(key string, record any) {
		writes = append(writes, meta.Write{Key: key, Value: state.Encode(record)})
	}
	for _, id := range []string{"a", "b", "c", "d", "e", "idle"} {
		addRecord(state.KindNode.FormatName(id).Key(), state.Node{Process: state.Process{ID: id, Address: id + ":1"}})
	}
	for _, name := range []string{"ab", "bc", "ac"} {
		addRecord(state.ObjectPrefix+name, state.Object{Holders: strings.Split(name, "")})
	}
	addRecord(state.KindStream.FormatName(7).Key(),
		state.Stream{ID: 7, Owner: state.Process{ID: "d"}, Peer: state.Process{ID: "e"}})
	store := &simulation.MetaStore{}
	if _, err := store.Commit(nil, writes); err != nil {
		t.Fatal(err)
	}
	return store
}

func createFiles(t *testing.T, directory string, paths ...string) {
	for _, path := range paths {
		path = filepath.Join(directory, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("data"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}

// checkStart compares the ID with which a node starts. An empty expectedID means that it must be refused.
func checkStart(t *testing.T, options Options, store meta.Store, expectedID string) {
	t.Helper()
	if options.ReadMemberID == nil {
		options.ReadMemberID = func() (string, error) { return "", nil }
	}
	var actualID string
	binding, err := Open(options)
	if err == nil {
		actualID, err = binding.Confirm(store)
	}
	isRefused := errors.Is(err, roles.ErrWrongDirectory)
	if (expectedID == "" && !isRefused) || (expectedID != "" && (err != nil || actualID != expectedID)) {
		t.Errorf("%+v: the ID is %q with error %v, expected %q", options, actualID, err, expectedID)
	}
}

func TestDirectoryKeepsItsIDAndItsMetadata(t *testing.T) {
	directory, store := t.TempDir(), newMetadata(t)
	checkStart(t, Options{DataDirectory: directory, DefaultID: "a"}, newMetadata(t), "a")
	// Without data files, the directory may join another cluster.
	checkStart(t, Options{DataDirectory: directory, DefaultID: "renamed"}, store, "a")
	createFiles(t, directory, "objects/uncommitted.v1", segmentPath)
	checkStart(t, Options{DataDirectory: directory, RequestedID: "b"}, store, "")
	checkStart(t, Options{DataDirectory: directory, RequestedID: "a"}, newMetadata(t), "")
	checkStart(t, Options{DataDirectory: directory, RequestedID: "a"}, &simulation.MetaStore{}, "")
	checkStart(t, Options{DataDirectory: directory, RequestedID: "a"}, store, "a")
}

func TestDirectoryForgetsOriginsOfAnotherCluster(t *testing.T) {
	options, store := Options{DataDirectory: t.TempDir(), RequestedID: "a"}, newMetadata(t)
	checkStart(t, options, store, "a")
	names := []string{"origin-v1-bucket-old.1", "worker-v1-b"}
	createFiles(t, options.DataDirectory, names...)
	for index, joined := range []meta.Store{store, &simulation.MetaStore{}} {
		checkStart(t, options, joined, "a")
		for _, name := range names {
			if _, err := os.Stat(filepath.Join(options.DataDirectory, name)); (err == nil) != (index == 0) {
				t.Errorf("start %d: %s has the error %v, expected the file only in its own cluster", index, name, err)
			}
		}
	}
}

func TestDirectoryWithoutRecordIsIdentifiedByItsFiles(t *testing.T) {
	workerFiles := []string{"objects/ab.v1", "objects/ac.v1"}
	readMemberID := func() (string, error) { return "b", nil }
	for name, test := range map[string]struct {
		files      []string
		options    Options
		expectedID string
	}{
		"renamed worker":                {workerFiles, Options{DefaultID: "renamed"}, "a"},
		"another worker's address":      {workerFiles, Options{DefaultID: "renamed", Address: "b:1"}, "a"},
		"another worker's host name":    {workerFiles, Options{DefaultID: "b", Address: "b:1"}, "a"},
		"another worker's --id":         {workerFiles, Options{RequestedID: "b"}, ""},
		"new --id":                      {workerFiles, Options{RequestedID: "new"}, ""},
		"corrupt record":                {[]string{FileName, workerFiles[0], workerFiles[1]}, Options{DefaultID: "renamed"}, "a"},
		"worker that has lost a file":   {workerFiles[:1], Options{RequestedID: "a"}, "a"},
		"worker whose copies moved":     {workerFiles, Options{RequestedID: "idle"}, "idle"},
		"renamed collector":             {[]string{segmentPath}, Options{DefaultID: "renamed", Address: "e:1"}, "e"},
		"renamed and moved collector":   {[]string{segmentPath}, Options{DefaultID: "renamed"}, ""},
		"moved collector with its --id": {[]string{segmentPath}, Options{RequestedID: "d"}, "d"},
		"collector with an idle --id":   {[]string{segmentPath}, Options{RequestedID: "idle"}, ""},
		"renamed node without data":     {nil, Options{DefaultID: "renamed", Address: "idle:1"}, "idle"},
		"renamed meta node":             {nil, Options{DefaultID: "renamed", ReadMemberID: readMemberID}, "b"},
		"meta node with another --id":   {nil, Options{RequestedID: "a", ReadMemberID: readMemberID}, ""},
		"another cluster's worker":      {[]string{"objects/unknown.v1"}, Options{DefaultID: "foreign"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.DataDirectory = t.TempDir()
			if err := os.Mkdir(filepath.Join(test.options.DataDirectory, roles.StreamDirectory), 0o700); err != nil {
				t.Fatal(err)
			}
			createFiles(t, test.options.DataDirectory, test.files...)
			checkStart(t, test.options, newMetadata(t), test.expectedID)
		})
	}
}

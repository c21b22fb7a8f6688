package clusterid

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestIDPersistsOnlyInIntactFileWithSameAddresses(t *testing.T) {
	directory := t.TempDir()
	openAndAdopt := func(expected, adopted ID, addresses ...string) {
		t.Helper()
		binding, err := Open(directory, addresses...)
		if err != nil {
			t.Fatal(err)
		}
		if actual := binding.ID(); actual != expected {
			t.Fatalf("ID is %d, expected %d", actual, expected)
		}
		if err := binding.AdoptID(adopted); (err == nil) != (expected == 0) {
			t.Fatalf("adopting %d over %d returned %v", adopted, expected, err)
		}
	}
	openAndAdopt(0, 1, "a:1", "b:1")
	openAndAdopt(1, 2, "b:1", "a:1")
	openAndAdopt(0, 2, "c:1")
	corrupt := bytes.Replace(encodeRecord(2, 1, "c:1"), []byte("id=2"), []byte("id=3"), 1)
	if err := os.WriteFile(filepath.Join(directory, FileName), corrupt, 0o600); err != nil {
		t.Fatal(err)
	}
	openAndAdopt(0, 2, "c:1")
}

func TestOnlySavedAddressChangeDiscardsID(t *testing.T) {
	for savesAddresses, expected := range map[bool]ID{false: 1, true: 0} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, FileName), encodeRecord(1, 0, "a:1"), 0o600); err != nil {
			t.Fatal(err)
		}
		binding, err := Open(directory, "b:1")
		if err == nil && savesAddresses {
			err = binding.SaveAddresses()
		}
		if err == nil {
			binding, err = Open(directory, "a:1")
		}
		if err != nil {
			t.Fatal(err)
		}
		if actual := binding.ID(); actual != expected {
			t.Errorf("savesAddresses=%t: ID is %d, expected %d", savesAddresses, actual, expected)
		}
	}
}

package security

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRenewalFollowsLinkAndKeepsMode(t *testing.T) {
	directory, target := t.TempDir(), filepath.Join(t.TempDir(), KeyFileName)
	err := errors.Join(os.WriteFile(target, nil, 0o400), os.Symlink(target, filepath.Join(directory, KeyFileName)),
		writeFiles(directory, map[string][]byte{KeyFileName: []byte("key")}))
	info, statErr := os.Stat(target)
	if err := errors.Join(err, statErr); err != nil {
		t.Fatal(err)
	}
	if info.Size() == 0 || info.Mode() != 0o400 {
		t.Errorf("the link's target has %d bytes and mode %o, expected a key and mode 400", info.Size(), info.Mode())
	}
}

func TestSelfSignedCertificateReplacesHardLinkedFile(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, CreateSelfSignedCertificate(directory))
	requireNoError(t, os.Link(filepath.Join(directory, KeyFileName), filepath.Join(directory, "copy")))
	requireNoError(t, CreateSelfSignedCertificate(directory))
}

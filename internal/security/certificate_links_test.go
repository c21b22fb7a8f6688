package security

import (
	"bytes"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRenewalFollowsLinkAndKeepsMode(t *testing.T) {
	request := CertificateRequest{Hosts: []string{"node"}, OutputDirectory: t.TempDir(), Validity: time.Hour}
	requireNoError(t, CreateCertificates(request))
	directory, target := filepath.Join(request.OutputDirectory, "node"), filepath.Join(t.TempDir(), KeyFileName)
	link := filepath.Join(directory, KeyFileName)
	requireNoError(t, errors.Join(os.Rename(link, target), os.Chmod(target, 0o400), os.Symlink(target, link)))
	previousKey, err := os.ReadFile(target)
	requireNoError(t, errors.Join(err, CreateCertificates(request)))
	key, readErr := os.ReadFile(target)
	info, statErr := os.Stat(target)
	_, linkErr := os.Readlink(link)
	_, pairErr := tls.LoadX509KeyPair(filepath.Join(directory, CertificateFileName), target)
	requireNoError(t, errors.Join(readErr, statErr, linkErr, pairErr))
	if isRenewed := !bytes.Equal(key, previousKey); !isRenewed || info.Mode() != 0o400 {
		t.Errorf("the link's target has isRenewed=%t and mode %o, expected a new key and mode 400", isRenewed, info.Mode())
	}
}

func TestSelfSignedCertificateReplacesHardLinkedFile(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, CreateSelfSignedCertificate(directory))
	requireNoError(t, os.Link(filepath.Join(directory, KeyFileName), filepath.Join(directory, "copy")))
	requireNoError(t, CreateSelfSignedCertificate(directory))
}

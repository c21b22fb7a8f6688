package security

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"testing"
	"time"
)

func TestRenewalKeepsExtraNamesUnlessReplaced(t *testing.T) {
	request := CertificateRequest{Hosts: []string{"a"}, OutputDirectory: t.TempDir(), Validity: time.Hour}
	directory := filepath.Join(request.OutputDirectory, "a")
	for _, step := range []struct {
		extraNames []string
		expected   string
	}{
		{[]string{"*.example", "192.0.2.1"}, "[a *.example localhost] [192.0.2.1 127.0.0.1 ::1]"},
		{nil, "[a localhost *.example] [127.0.0.1 ::1 192.0.2.1]"},
		{[]string{"b"}, "[a b localhost] [127.0.0.1 ::1]"},
	} {
		request.ExtraNames = step.extraNames
		if err := CreateCertificates(request); err != nil {
			t.Fatal(err)
		}
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName))
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprint(pair.Leaf.DNSNames, pair.Leaf.IPAddresses); actual != step.expected {
			t.Errorf("extra_names=%q: the names are %s, expected %s", step.extraNames, actual, step.expected)
		}
	}
}

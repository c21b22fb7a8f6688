package localcluster

import (
	"strings"
	"testing"
)

func TestTLSDirectoryArgumentSelectsHTTPS(t *testing.T) {
	for _, arguments := range [][]string{{"--tls-dir=certs"}, {"--tls-dir", "certs"}} {
		description := planNodes(Options{CollectorCount: 1, WorkerCount: 3, NodeArguments: arguments})
		if caFile := FindCAFile(arguments); caFile != "certs/ca.crt" || !strings.HasPrefix(description.API, "https://") {
			t.Errorf("arguments=%q: the API is %s with CA %q, expected https and certs/ca.crt", arguments, description.API, caFile)
		}
	}
}

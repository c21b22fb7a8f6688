package security

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/localcluster"
)

// The offsets of a single node's ports.
const (
	apiPort = iota
	transportPort
	etcdClientPort
	etcdPeerPort
	controlPort
	grpcPort
	httpPort
	monitorPort
	secondWorkerPort
)

const createCredentials = `spanfold certs create --output-dir certs node
spanfold tokens create operator --scope admin --auth-file auth.yaml --output-file operator.token`

// planSingleNode returns the command of a node with all roles on free ports, and the address of each port.
func planSingleNode(t *testing.T) (command string, formatAddress func(offset int) string) {
	basePort, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	formatAddress = func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	command = "spanfold node --id only --data-dir data"
	for flag, offset := range map[string]int{
		"api-listen": apiPort, "listen": transportPort, "meta-listen": etcdClientPort, "join": etcdClientPort,
		"otlp-grpc-listen": grpcPort, "otlp-http-listen": httpPort, "monitor-listen": monitorPort,
	} {
		command += fmt.Sprintf(" --%s %s", flag, formatAddress(offset))
	}
	return command, formatAddress
}

func TestNodeRefusesUnsafeSettings(t *testing.T) {
	t.Parallel()
	workspace := newWorkspace(t)
	command, _ := planSingleNode(t)
	workspace.expectOutput(t, createCredentials+`
spanfold certs create --output-dir certs --validity 1ns expired
spanfold certs create --output-dir other-ca node; cp certs/ca.crt other-ca/node/`, "Wrote token")
	const exposed = "is not on loopback, which requires --tls-dir and --auth-file, or --insecure"
	for arguments, expected := range map[string]string{
		"--listen 0.0.0.0:0 --advertise-host 127.0.0.1":   exposed,
		"--meta-listen 0.0.0.0:0":                         exposed,
		"--api-listen :0":                                 exposed,
		"--otlp-grpc-listen [::]:0":                       exposed,
		"--otlp-http-listen 0.0.0.0:0":                    exposed,
		"--monitor-listen 0.0.0.0:0":                      exposed,
		"--api-listen :0 --tls-dir certs/node":            exposed,
		"--api-listen :0 --auth-file auth.yaml":           exposed,
		"--tls-dir certs/expired":                         "certificate has expired",
		"--tls-dir other-ca/node":                         "unknown authority",
		"--tls-dir certs/node --advertise-host 127.0.0.2": "not 127.0.0.2",
		"--tls-dir certs":                                 "tls.crt: no such file",
		"--auth-file absent.yaml":                         "absent.yaml: no such file",
		"--auth-file operator.token":                      "expected a YAML document with version and tokens",
	} {
		workspace.expectFailure(t, "timeout 60 "+command+" "+arguments, expected)
	}
}

func TestDefaultNodeRefusesOtherSites(t *testing.T) {
	t.Parallel()
	workspace := newWorkspace(t)
	command, formatAddress := planSingleNode(t)
	node := workspace.startNode(t, "node", "exec "+command+" --allowed-hosts proxy.test")
	// A new cluster accepts rules only once it has had two workers.
	worker := workspace.startNode(t, "worker", "exec spanfold node --id worker --data-dir worker-data --roles worker"+
		" --join "+formatAddress(etcdClientPort)+" --listen "+formatAddress(secondWorkerPort))
	workspace.waitForOutput(t, `echo 'groups: [{name: a, rules: [{record: span_count, expr: "{} | count_over_time()"}]}]' > rules.yaml
spanfold rules apply rules.yaml --api http://`+formatAddress(apiPort), "rule set 1")
	worker.stop()

	client := newHTTPClient(nil)
	expectStatus := func(offset int, route string, headers map[string]string, expected int) {
		t.Helper()
		method, path, _ := strings.Cut(route, " ")
		actual, err := sendRequest(client, method, "http://"+formatAddress(offset)+path, headers)
		if err != nil || actual.statusCode != expected || actual.header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s with %v: response is %v and error is %v, expected status %d without CORS headers", route, headers, actual, err, expected)
		}
	}
	// After DNS rebinding, a browser treats the request as same-origin and sends the site's name as Host.
	rebound := map[string]string{"Host": "site.test:9480", "Origin": "http://site.test:9480", "Sec-Fetch-Site": "same-origin"}
	for route, offset := range map[string]int{
		"GET /spanfold/v1/status": apiPort, "GET /prometheus/api/v1/labels": apiPort, "GET /tempo/api/echo": apiPort,
		"GET /debug/pprof/": monitorPort, "POST /v1/status": controlPort,
	} {
		expectStatus(offset, route, rebound, http.StatusForbidden)
		expectStatus(offset, route, map[string]string{"Host": "localhost.site.test"}, http.StatusForbidden)
		for _, host := range []string{"", "localhost:1", "[::1]:1"} {
			expectStatus(offset, route, map[string]string{"Host": host}, http.StatusOK)
		}
	}
	expectStatus(apiPort, "GET /spanfold/v1/status", map[string]string{"Host": "proxy.test"}, http.StatusOK)
	expectStatus(httpPort, "POST /v1/traces", rebound, http.StatusForbidden)
	expectStatus(apiPort, "POST /spanfold/v1/rules", rebound, http.StatusForbidden)
	// A browser sends this content type without a preflight request.
	crossSite := map[string]string{"Origin": "http://site.test", "Sec-Fetch-Site": "cross-site", "Content-Type": "text/plain"}
	expectStatus(apiPort, "POST /spanfold/v1/rules", crossSite, http.StatusForbidden)
	expectStatus(controlPort, "POST /v1/remove", crossSite, http.StatusForbidden)
	expectStatus(httpPort, "POST /v1/traces", crossSite, http.StatusUnsupportedMediaType)
	expectStatus(httpPort, "OPTIONS /v1/traces", crossSite, http.StatusMethodNotAllowed)
	for _, offset := range []int{transportPort, etcdClientPort, etcdPeerPort, grpcPort} {
		for _, scheme := range []string{"http://", "https://"} {
			if actual, err := sendRequest(client, http.MethodGet, scheme+formatAddress(offset)+"/version", rebound); err == nil {
				t.Errorf("%s%s answered with %v, expected no HTTP response", scheme, formatAddress(offset), actual)
			}
		}
	}

	// The same data directory opens with TLS and tokens.
	node.stop()
	workspace.expectOutput(t, createCredentials, "Wrote token")
	workspace.startNode(t, "secured", "exec "+command+" --tls-dir certs/node --auth-file auth.yaml")
	workspace.waitForOutput(t, "spanfold rules status 1 --ca-file certs/ca.crt --token-file operator.token --api https://"+formatAddress(apiPort), "span_count")
}

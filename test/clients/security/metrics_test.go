package security

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"regexp"
	"testing"
)

// testMetrics runs after the certificates' renewal, and after exports without a valid token.
func (cluster *deployment) testMetrics(t *testing.T) {
	host := cluster.hosts[0]
	pair, err := tls.LoadX509KeyPair(cluster.resolvePath("certs", host, "tls.crt"), cluster.resolvePath("certs", host, "tls.key"))
	requireNoError(t, err)
	actual, err := sendRequest(newHTTPClient(cluster.clientTLS), http.MethodGet, "https://"+host+":9485/metrics",
		map[string]string{"Authorization": "Bearer " + cluster.readFile(t, "grafana.token")})
	requireNoError(t, err)
	for _, expected := range []string{
		regexp.QuoteMeta(fmt.Sprintln("spanfold_certificate_expiry_timestamp_seconds", float64(pair.Leaf.NotAfter.Unix()))),
		`spanfold_failed_requests_total\{reason="unauthorized"\} [1-9]`,
	} {
		if !regexp.MustCompile(expected).MatchString(actual.body) {
			t.Errorf("no metric matches %q", expected)
		}
	}
}

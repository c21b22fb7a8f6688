package security

import (
	"net/http"
	"testing"
)

func (cluster *deployment) testOTLPOverHTTP2(t *testing.T) {
	transport := &http.Transport{TLSClientConfig: cluster.clientTLS.Clone(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	defer transport.CloseIdleConnections()
	url := "https://" + cluster.hosts[0] + ":4318/v1/traces"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
	requireNoError(t, err)
	response, err := (&http.Client{Timeout: waitTimeout, Transport: transport}).Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.ProtoMajor != 2 || response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the response without a token is %s %s, expected HTTP/2.0 401", response.Proto, response.Status)
	}
}

package destination

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestHeadersFileOfAWorkerGoesOnlyToItsOwnURL(t *testing.T) {
	received := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		received <- request.URL.Path + " " + request.Header.Get("Authorization")
	}))
	defer server.Close()
	config := Config{RemoteWriteURL: server.URL + "/flag", RemoteWriteHeadersFile: filepath.Join(t.TempDir(), "headers")}
	otlptest.CheckNoError(t, os.WriteFile(config.RemoteWriteHeadersFile, []byte("Authorization: file"), 0o600))
	for expected, overrides := range map[string]api.ExportSettings{
		"/flag file":    {RemoteWriteURL: new(server.URL + "/flag"), RemoteWritePartial: new(true)},
		"/other ":       {RemoteWriteURL: new(server.URL + "/other")},
		"/other stored": {RemoteWriteURL: new(server.URL + "/other"), RemoteWriteHeaders: new("Authorization: stored")},
	} {
		destinations, closeSenders, err := config.OpenOverridden(overrides)
		otlptest.CheckNoError(t, err)
		otlptest.CheckNoError(t, destinations.Results(nil))
		otlptest.CheckNoError(t, closeSenders())
		if actual := <-received; actual != expected {
			t.Errorf("the server received %q, expected %q", actual, expected)
		}
		if err := destinations.Results(nil); err == nil {
			t.Fatal("a closed sender has sent a request")
		}
	}
}

func TestInvalidOverridesAreRefusedWithoutTheirSecrets(t *testing.T) {
	for index, overrides := range []api.ExportSettings{
		{ForwardEndpoint: new("secret")}, {RemoteWriteURL: new("https://user:secret@host")}, {RemoteWriteURL: new("grpc://host:1")},
		{ForwardHeaders: new("secret")}, {RemoteWriteHeaders: new("# secret")}, {ExternalLabels: &[]string{"le=1"}},
		{RemoteWriteMaxCounters: new(-1)}, {RemoteWriteMaxAgeSeconds: new(int64(-1))}, {RemoteWriteMaxAgeSeconds: new(int64(1) << 62)},
	} {
		if err := ValidateOverrides(overrides); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("case %d: the error is %v, expected one without the secret", index, err)
		}
	}
}

func TestErrorsOmitThePathOfAClusterWideURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("abort") {
			panic(http.ErrAbortHandler)
		}
		http.Error(writer, request.RequestURI, http.StatusServiceUnavailable)
	}))
	defer server.Close()
	for _, suffix := range []string{"/secret", "/push?key=secret&abort"} {
		address := new(server.URL + suffix)
		destinations, closeSenders, err := Config{}.OpenOverridden(api.ExportSettings{RemoteWriteURL: address, ForwardEndpoint: address})
		otlptest.CheckNoError(t, err)
		for _, err := range []error{destinations.Results(nil), destinations.Traces(nil)} {
			if err == nil || strings.Contains(err.Error(), "secret") {
				t.Errorf("%s: the error is %v, expected one without the path", suffix, err)
			}
		}
		otlptest.CheckNoError(t, closeSenders())
	}
}

package security

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func expectError(t *testing.T, actual error, expected string) {
	t.Helper()
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", actual, expected)
	}
}

func createReadToken(name string) error {
	return CreateToken("auth.yaml", name+".token", Principal{Name: name, Scopes: []Scope{ScopeRead}})
}

func readAuthorization(tb testing.TB, name string) string {
	credentials, err := ClientConfig{TokenFile: name + ".token"}.LoadCredentials()
	requireNoError(tb, err)
	return *credentials.authorization
}

func TestInvalidAuthFileKeepsPreviousTokens(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		requireNoError(t, createReadToken("reader"))
		valid, err := os.ReadFile("auth.yaml")
		requireNoError(t, err)
		var log bytes.Buffer
		tokens, err := LoadTokens("auth.yaml", slog.New(slog.NewTextHandler(&log, nil)))
		requireNoError(t, err)
		authorization, hash := readAuthorization(t, "reader"), strings.Repeat("ab", 32)
		token := strings.TrimPrefix(authorization, "Bearer ")
		formatEntry := func(name, scopes, hash string) string {
			return fmt.Sprintf("\n- {name: %q, scopes: [%s], sha256: %s}", name, scopes, hash)
		}
		const header = "version: 1\ntokens:"
		for _, invalid := range []struct{ content, expected string }{
			{"", "EOF"},
			{token, "expected a YAML document"},
			{"version: 2", "version is 2"},
			{"version: 1\ntoken: []", "field token not found"},
			{header + formatEntry("a b", "read", hash), "expected a match"},
			{header + formatEntry("a", "", hash), "expected one or more"},
			{header + formatEntry("a", "read, 'rules:'", hash), "expected one or more"},
			{header + formatEntry("a", "read", token), "hexadecimal"},
			{header + formatEntry("a", "read", hash) + formatEntry("a", "read", hash), "already exists"},
			{header + formatEntry("a", "read", hash) + formatEntry("b", "admin", hash), "of an earlier token"},
		} {
			log.Reset()
			for _, content := range []string{invalid.content, invalid.content, string(valid)} {
				requireNoError(t, os.WriteFile("auth.yaml", []byte(content), 0o600))
				time.Sleep(reloadInterval)
				_, err := tokens.Authenticate(authorization)
				requireNoError(t, err)
			}
			if actual := log.String(); strings.Count(actual, invalid.expected) != 1 || strings.Contains(actual, token) {
				t.Errorf("log is %q, expected %q once and no token", actual, invalid.expected)
			}
		}
		requireNoError(t, RevokeToken("auth.yaml", "reader"))
		time.Sleep(reloadInterval)
		_, err = tokens.Authenticate(authorization)
		expectError(t, err, "not in this node's --auth-file")
	})
}

func TestAuthFileUpdates(t *testing.T) {
	t.Chdir(t.TempDir())
	const tokenCount = 8
	var group errgroup.Group
	for index := range tokenCount {
		group.Go(func() error { return createReadToken(fmt.Sprint(index)) })
	}
	requireNoError(t, group.Wait())
	expectError(t, createReadToken("0"), "file exists")
	// Each failure deletes other.token, or else the next call would fail with another error.
	expectError(t, CreateToken("auth.yaml", "other.token", Principal{Name: "0", Scopes: []Scope{ScopeAdmin}}), "already exists")
	expectError(t, CreateToken("auth.yaml", "other.token", Principal{Name: "other", Scopes: []Scope{"write"}}), `["write"]`)
	requireNoError(t, os.Chmod("auth.yaml", 0o640))
	for index := range tokenCount {
		requireNoError(t, RevokeToken("auth.yaml", fmt.Sprint(index)))
	}
	expectError(t, RevokeToken("auth.yaml", "0"), `no token named "0"`)
	info, err := os.Stat("auth.yaml")
	requireNoError(t, err)
	if info.Mode() != 0o640 {
		t.Errorf("mode is %o, expected 640", info.Mode())
	}
}

func TestCertificateReload(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		request := CertificateRequest{Hosts: []string{"a", "b"}, ExtraNames: []string{"*.nodes.test"}, OutputDirectory: ".", Validity: time.Hour}
		requireNoError(t, CreateCertificates(request))
		identity, err := LoadIdentity("a", "node-0.nodes.test", slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		expectExpiry := func(expected time.Time) {
			t.Helper()
			time.Sleep(reloadInterval)
			if actual := identity.GetExpiryTime(); !actual.Equal(expected) {
				t.Errorf("expiry is %s, expected %s", actual, expected)
			}
		}
		requireNoError(t, os.Rename(filepath.Join("b", KeyFileName), filepath.Join("a", KeyFileName)))
		expectExpiry(time.Now().Add(time.Hour))
		request.Validity = 2 * time.Hour
		requireNoError(t, CreateCertificates(request))
		expectExpiry(time.Now().Add(2 * time.Hour))
	})
}

func TestInvalidCertificateRequests(t *testing.T) {
	t.Chdir(t.TempDir())
	createCertificate := func(host string, validity time.Duration) error {
		return CreateCertificates(CertificateRequest{Hosts: []string{host}, OutputDirectory: "certs", Validity: validity})
	}
	for _, host := range []string{"", "..", "../a", "a:9481", "*.nodes.test"} {
		expectError(t, createCertificate(host, time.Hour), fmt.Sprintf("host is %q", host))
	}
	expectError(t, createCertificate("a", 0), "--validity is 0s")
	expectError(t, createCertificate("a", 2*caValidity), "the CA expires earlier")
	requireNoError(t, os.Remove(filepath.Join("certs", caKeyFileName)))
	expectError(t, createCertificate("a", time.Hour), "ca.key: no such file")
}

func TestTokenIsNotSentUnencrypted(t *testing.T) {
	t.Setenv(tokenVariable, "secret")
	credentials, err := ClientConfig{}.LoadCredentials()
	requireNoError(t, err)
	if text := fmt.Sprintf("%+v %#[1]v", credentials); strings.Contains(text, "secret") {
		t.Errorf("the formatted credentials %s hold the token", text)
	}
	for _, scheme := range []string{"http", "grpc"} {
		_, err := credentials.GetAuthorization(&url.URL{Scheme: scheme, Host: "node.test:1"})
		expectError(t, err, "use "+scheme+"s://")
	}
	credentials, err = ClientConfig{Insecure: true}.LoadCredentials()
	requireNoError(t, err)
	if actual, err := credentials.GetAuthorization(&url.URL{Scheme: "http", Host: "node.test:1"}); actual != "Bearer secret" {
		t.Errorf("with --insecure, the header is %q and the error is %v, expected the token", actual, err)
	}
}

func TestTokenDoesNotFollowRedirects(t *testing.T) {
	t.Setenv(tokenVariable, "secret")
	credentials, err := ClientConfig{}.LoadCredentials()
	requireNoError(t, err)
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed the redirect") }))
	defer target.Close()
	server := httptest.NewServer(http.RedirectHandler(target.URL, http.StatusFound))
	defer server.Close()
	response, err := credentials.NewHTTPClient().Get(server.URL)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
}

func TestProtectedOrInsecureNodeMayListenAnywhere(t *testing.T) {
	for _, config := range []Config{{Insecure: true}, {TLSDirectory: "tls", AuthFile: "auth.yaml"}} {
		requireNoError(t, config.CheckListenAddress("0.0.0.0:9480"))
	}
	expectError(t, Config{}.CheckListenAddress("localhost.site.test:9480"), "not on loopback")
}

func BenchmarkAuthenticate(b *testing.B) {
	for _, tokenCount := range []int{1, 10000} {
		b.Run(fmt.Sprint("tokens=", tokenCount), func(b *testing.B) {
			b.Chdir(b.TempDir())
			requireNoError(b, updateAuthFile("auth.yaml", func(file *authFile) error {
				for index := range tokenCount - 1 {
					file.Tokens = append(file.Tokens, tokenEntry{Principal{Name: fmt.Sprint(index), Scopes: []Scope{ScopeRead}}, fmt.Sprintf("%064x", index)})
				}
				return nil
			}))
			requireNoError(b, createReadToken("reader"))
			tokens, err := LoadTokens("auth.yaml", slog.Default())
			requireNoError(b, err)
			for authorization := readAuthorization(b, "reader"); b.Loop(); {
				if _, err := tokens.Authenticate(authorization); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

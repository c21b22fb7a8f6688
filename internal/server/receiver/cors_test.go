package receiver

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestAllowedOrigins(t *testing.T) {
	origins := AllowedOrigins{"https://App.example.com", "https://*.example.org", "http://localhost:3000", "http://[::1]"}
	if err := append(origins, "*").Validate(); err != nil {
		t.Fatal(err)
	}
	for origin, expected := range map[string]bool{
		"https://app.example.com": true, "https://a.b.example.org": true, "http://localhost:3000": true,
		"http://app.example.com": false, "https://app.example.com.other.test": false, "https://app.example.com:1": false,
		"https://example.org": false, "https://otherexample.org": false, "http://localhost": false, "null": false, "": false,
	} {
		if actual := origins.contains(origin); actual != expected {
			t.Errorf("contains(%q) is %t, expected %t", origin, actual, expected)
		}
	}
	for _, origin := range []string{
		"", "example.com", "https://example.com/", "https://example.com:443", "https://*example.com", "https://*",
		"https://user@example.com", "https://a.*.example.com", "https://example.com:",
	} {
		if (AllowedOrigins{origin}).Validate() == nil {
			t.Errorf("%q is valid, expected an error", origin)
		}
	}
}

func TestOnlyAllowedOriginsGetCORSHeaders(t *testing.T) {
	const allowed, other = "https://app.example.com", "https://other.example.com"
	for _, origins := range []AllowedOrigins{nil, {allowed}} {
		server := New(smallRequestSink{}, Options{AllowedOrigins: origins})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.ServeOTLPHTTP(listener) }()
		for _, usesHTTP2 := range []bool{false, true} {
			var protocols http.Protocols
			protocols.SetHTTP1(!usesHTTP2)
			protocols.SetUnencryptedHTTP2(usesHTTP2)
			client := http.Client{Transport: &http.Transport{Protocols: &protocols}}
			for _, test := range []struct {
				method, origin, body string
				expectedStatus       int
			}{
				{http.MethodOptions, allowed, "", http.StatusOK},
				{http.MethodOptions, other, "", http.StatusForbidden},
				{http.MethodPost, allowed, "{}", http.StatusOK},
				{http.MethodPost, allowed, "{", http.StatusBadRequest},
				{http.MethodPost, allowed, strings.Repeat(" ", prefixBytes+1), http.StatusServiceUnavailable},
				{http.MethodPost, other, strings.Repeat(" ", prefixBytes+1), http.StatusServiceUnavailable},
			} {
				url := "http://" + listener.Addr().String() + "/v1/traces"
				request, _ := http.NewRequestWithContext(t.Context(), test.method, url, strings.NewReader(test.body))
				request.Header = http.Header{
					"Origin": {test.origin}, "Content-Type": {"application/json"},
					"Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"authorization,content-type"},
				}
				reply, err := client.Do(request)
				if err != nil || reply.Body.Close() != nil {
					t.Fatal(err)
				}
				expectedOrigin, expectedHeaders := "", ""
				if origins != nil && test.origin == allowed {
					expectedOrigin = allowed
				}
				if test.method == http.MethodOptions && expectedOrigin == "" {
					test.expectedStatus = http.StatusForbidden
				} else if test.method == http.MethodOptions {
					expectedHeaders = "authorization,content-type"
				}
				if reply.StatusCode != test.expectedStatus || reply.Header.Get("Access-Control-Allow-Origin") != expectedOrigin ||
					reply.Header.Get("Access-Control-Allow-Headers") != expectedHeaders {
					t.Errorf("origins=%q http2=%t: %s from %s got %d with %v, expected %d",
						origins, usesHTTP2, test.method, test.origin, reply.StatusCode, reply.Header, test.expectedStatus)
				}
			}
			client.CloseIdleConnections()
		}
		if err := server.Shutdown(context.Background()); err != nil {
			t.Error(err)
		}
	}
}

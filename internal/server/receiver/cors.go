package receiver

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

// preflightMaxAgeSeconds is the longest time for which Chromium caches the response to a preflight request.
const preflightMaxAgeSeconds = "7200"

// AllowedOrigins lists the origins whose pages may send spans. An element is SCHEME://HOST[:PORT], whose host may begin
// with "*." for any subdomain, or "*" for all origins.
type AllowedOrigins []string

// Validate reports an element that no browser would send.
func (origins AllowedOrigins) Validate() error {
	for _, origin := range origins {
		literal := strings.Replace(origin, "://*.", "://", 1)
		parsed, err := url.Parse(literal)
		isValid := err == nil && parsed.Hostname() != "" && !strings.Contains(literal, "*") &&
			strings.EqualFold(literal, parsed.Scheme+"://"+parsed.Host) &&
			!slices.Contains([]string{"http:80", "https:443", "http:", "https:"}, parsed.Scheme+literal[strings.LastIndex(literal, ":"):])
		if origin != "*" && !isValid {
			return fmt.Errorf("origin is %q, expected *, or a form such as https://app.example.com or https://*.example.com:8443, "+
				"without a path or the scheme's default port", origin)
		}
	}
	return nil
}

func (origins AllowedOrigins) contains(origin string) bool {
	origin = strings.ToLower(origin)
	return origin != "" && slices.ContainsFunc(origins, func(allowed string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(allowed), "*")
		if !hasWildcard {
			return origin == prefix
		}
		remainder, hasPrefix := strings.CutPrefix(origin, prefix)
		return hasPrefix && strings.HasSuffix(remainder, suffix)
	})
}

// isPreflight reports whether request is a browser's question about an export. It never has a token.
func isPreflight(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.URL.Path == otlp.HTTPTracesPath &&
		request.Header.Get("Origin") != "" && request.Header.Get("Access-Control-Request-Method") != ""
}

// answerPreflight allows all the headers that the page asks for, because the server ignores unknown ones.
func (call *httpCall) answerPreflight(request *http.Request) response {
	if call.allowedOrigin == "" {
		return call.fail(fmt.Errorf("%w: Origin is %q, expected one of --cors-allowed-origins",
			security.ErrPermissionDenied, request.Header.Get("Origin")))
	}
	reply := response{statusCode: http.StatusOK, fields: []hpack.HeaderField{
		{Name: "Access-Control-Allow-Methods", Value: http.MethodPost},
		{Name: "Access-Control-Max-Age", Value: preflightMaxAgeSeconds},
	}}
	names := request.Header.Get("Access-Control-Request-Headers")
	if names != "" && len(names) <= maxEchoedBytes && httpguts.ValidHeaderFieldValue(names) {
		reply.fields = append(reply.fields, hpack.HeaderField{Name: "Access-Control-Allow-Headers", Value: names})
	}
	return call.addCORSFields(reply)
}

// maxEchoedBytes bounds each value that a response repeats, so that its header fits one HTTP/2 frame.
const maxEchoedBytes = 4 << 10

// findAllowedOrigin returns the origin of request if that is allowed, and otherwise nothing.
func (origins AllowedOrigins) findAllowedOrigin(request *http.Request) string {
	if len(origins) == 0 {
		return ""
	}
	origin := request.Header.Get("Origin")
	if len(origin) > maxEchoedBytes || !origins.contains(origin) || !httpguts.ValidHeaderFieldValue(origin) {
		return ""
	}
	return origin
}

// addCORSFields lets the page read reply. navigator.sendBeacon always includes credentials, and so needs them allowed.
// That exposes nothing, because the server reads no cookie.
func (call *httpCall) addCORSFields(reply response) response {
	if call.allowedOrigin != "" {
		reply.headerBlock, reply.fields = nil, append(slices.Clip(reply.fields),
			hpack.HeaderField{Name: "Access-Control-Allow-Origin", Value: call.allowedOrigin},
			hpack.HeaderField{Name: "Access-Control-Allow-Credentials", Value: "true"},
			hpack.HeaderField{Name: "Access-Control-Expose-Headers", Value: "Retry-After"},
			hpack.HeaderField{Name: "Vary", Value: "Origin"})
	}
	return reply
}

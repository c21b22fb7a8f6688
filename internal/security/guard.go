package security

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// anonymous is the sender of every request to a node without tokens.
var anonymous = Principal{Scopes: []Scope{ScopeAdmin}}

// Tokens holds the tokens that a node accepts. A nil *Tokens means that authentication is off.
type Tokens struct {
	principals *reloader[principalsByHash]
}

// LoadTokens reads an auth file, or returns nil if path is empty.
func LoadTokens(path string, logger *slog.Logger) (*Tokens, error) {
	if path == "" {
		return nil, nil
	}
	principals, err := newReloader(logger, func(contents [][]byte) (principalsByHash, error) {
		file, err := decodeAuthFile(contents[0])
		if err != nil {
			return nil, err
		}
		return file.buildIndex()
	}, path)
	if err != nil {
		return nil, fmt.Errorf("--auth-file=%s: %w", path, err)
	}
	principals.restrict = restrictPrincipals
	return &Tokens{principals}, nil
}

// Authenticate returns the holder of the token in the value of an Authorization header, or ErrUnauthenticated.
func (tokens *Tokens) Authenticate(authorization string) (Principal, error) {
	if tokens == nil {
		return anonymous, nil
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return Principal{}, fmt.Errorf("%w: expected the header \"Authorization: Bearer TOKEN\", which spanfold commands take from --token-file or %s", ErrUnauthenticated, tokenVariable)
	}
	principal, isKnown := tokens.principals.getValue()[sha256.Sum256([]byte(token))]
	if !isKnown {
		return Principal{}, fmt.Errorf("%w: the token is not in this node's --auth-file", ErrUnauthenticated)
	}
	return principal, nil
}

// Guard authenticates the requests of one HTTP listener. The zero value accepts all of them.
type Guard struct {
	Tokens *Tokens
	// allowedHosts, unless nil, lists the names that the Host header may hold.
	allowedHosts []string
}

// NewGuard returns the Guard of a listener. Without tokens, a loopback listener accepts only IP addresses,
// localhost and allowedHosts in the Host header: any other name may be that of a web page which has
// pointed its DNS record at loopback.
func NewGuard(tokens *Tokens, listenAddress string, allowedHosts ...string) Guard {
	if tokens != nil || !isLoopbackAddress(listenAddress) {
		return Guard{Tokens: tokens}
	}
	return Guard{allowedHosts: append([]string{"localhost"}, allowedHosts...)}
}

// AuthenticateRequest returns the sender of request, ErrUnauthenticated or ErrPermissionDenied.
func (guard Guard) AuthenticateRequest(request *http.Request) (Principal, error) {
	return guard.AuthenticateHeaders(request.Host, request.Header.Get("Authorization"))
}

// AuthenticateHeaders is AuthenticateRequest for the values of Host or :authority, and of Authorization.
func (guard Guard) AuthenticateHeaders(authority, authorization string) (Principal, error) {
	if guard.allowedHosts == nil {
		return guard.Tokens.Authenticate(authorization)
	}
	// A gRPC client whose target is a list of addresses may send the whole list.
	for address := range strings.SplitSeq(authority, ",") {
		if !guard.isHostAllowed((&url.URL{Host: address}).Hostname()) {
			return Principal{}, fmt.Errorf(
				"%w: the Host header is %q, expected an IP address, localhost or a name in --allowed-hosts",
				ErrPermissionDenied, authority)
		}
	}
	return anonymous, nil
}

func (guard Guard) isHostAllowed(host string) bool {
	if slices.ContainsFunc(guard.allowedHosts, func(allowed string) bool { return strings.EqualFold(host, allowed) }) {
		return true
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

// PrepareRefusal sets the headers of the response to a request that err has refused, and returns its status code.
func PrepareRefusal(header http.Header, err error) int {
	if errors.Is(err, ErrUnauthenticated) {
		header.Set("WWW-Authenticate", "Bearer")
		// A client without a token must not keep one of the listener's connections.
		header.Set("Connection", "close")
		return http.StatusUnauthorized
	}
	if errors.Is(err, ErrAuthFileInvalid) {
		return http.StatusServiceUnavailable
	}
	return http.StatusForbidden
}

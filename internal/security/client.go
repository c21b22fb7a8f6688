package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
)

const tokenVariable = "SPANFOLD_TOKEN"

// ClientConfig holds the security settings of a command that calls a cluster.
type ClientConfig struct {
	CAFile    string `help:"Certificate of the cluster's CA. The default is to trust the system's CAs." name:"ca-file" placeholder:"FILE"`
	TokenFile string `help:"File that holds the token. Without it, the token is the value of the variable SPANFOLD_TOKEN." placeholder:"FILE"`
	Insecure  bool   `help:"Allow the token to go beyond loopback without TLS."`
}

// Credentials are a client's trusted CAs and token. The zero value trusts the system's CAs and has no token.
type Credentials struct {
	authorities *x509.CertPool
	// authorization is a pointer, so that formatting the struct does not print the token.
	authorization   *string
	allowsPlaintext bool
}

// LoadCredentials reads the files and the variable. Its errors never quote the token.
func (config ClientConfig) LoadCredentials() (credentials Credentials, err error) {
	credentials.allowsPlaintext = config.Insecure
	if config.CAFile != "" {
		if credentials.authorities, err = readAuthorities(config.CAFile); err != nil {
			return credentials, fmt.Errorf("--ca-file: %w", err)
		}
	}
	source, token := tokenVariable, os.Getenv(tokenVariable)
	if config.TokenFile != "" {
		content, err := os.ReadFile(config.TokenFile)
		if err != nil {
			return credentials, fmt.Errorf("--token-file: %w", err)
		}
		source, token = "--token-file="+config.TokenFile, string(content)
	} else if token == "" {
		return credentials, nil
	}
	if token = strings.TrimSpace(token); token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return credentials, fmt.Errorf("%s: expected one token of printable ASCII characters", source)
	}
	credentials.authorization = new("Bearer " + token)
	return credentials, nil
}

// NewTLSConfig returns the configuration for connections to the cluster's client ports.
func (credentials Credentials) NewTLSConfig() *tls.Config {
	return &tls.Config{RootCAs: credentials.authorities}
}

// GetAuthorization returns the Authorization header for requests to endpoint, or "" if there is no token.
// It fails if the token would cross a network unencrypted.
func (credentials Credentials) GetAuthorization(endpoint *url.URL) (string, error) {
	switch {
	case credentials.authorization == nil:
		return "", nil
	case endpoint.Scheme == "https" || endpoint.Scheme == "grpcs" || credentials.allowsPlaintext || isLoopbackHost(endpoint.Hostname()):
		return *credentials.authorization, nil
	}
	return "", fmt.Errorf("the token would go to %s unencrypted: use %ss://, or pass --insecure on a trusted network", endpoint.Host, endpoint.Scheme)
}

// NewHTTPClient returns a client that adds the token to each request. With a token it follows no
// redirect, which would pass the token on.
func (credentials Credentials) NewHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = credentials.NewTLSConfig(), transport.MaxIdleConns
	if credentials.authorization == nil {
		return &http.Client{Transport: transport}
	}
	return &http.Client{
		Transport:     tokenTransport{Transport: transport, credentials: credentials},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

type tokenTransport struct {
	*http.Transport
	credentials Credentials
}

func (transport tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	authorization, err := transport.credentials.GetAuthorization(request.URL)
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", authorization)
	return transport.Transport.RoundTrip(request)
}

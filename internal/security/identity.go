package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a node's TLS directory.
const (
	CAFileName          = "ca.crt"
	CertificateFileName = "tls.crt"
	KeyFileName         = "tls.key"
)

// The application protocols that listeners negotiate.
const (
	ProtocolHTTP  = "http/1.1"
	ProtocolHTTP2 = "h2"
	ProtocolGRPC  = ProtocolHTTP2
)

// Identity is a node's certificate and the CAs that it trusts. A nil *Identity means that TLS is off.
type Identity struct {
	Directory string

	authorities *x509.CertPool
	certificate *reloader[*keyPair]
}

// keyPair is a verified certificate with its key.
type keyPair struct {
	tls.Certificate
	// expiryTime is the time after which no chain from the certificate to a trusted CA is valid.
	expiryTime time.Time
}

// LoadIdentity reads a TLS directory, or returns nil if directory is empty. Unless host is empty, the
// certificate must be valid for it.
func LoadIdentity(directory, host string, logger *slog.Logger) (identity *Identity, err error) {
	if directory == "" {
		return nil, nil
	}
	identity = &Identity{Directory: directory}
	if identity.authorities, err = readAuthorities(filepath.Join(directory, CAFileName)); err == nil {
		identity.certificate, err = newReloader(logger, func(contents [][]byte) (*keyPair, error) {
			return identity.parseKeyPair(contents[0], contents[1], host)
		}, filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("--tls-dir=%s: %w", directory, err)
	}
	return identity, nil
}

func readAuthorities(path string) (*x509.CertPool, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no certificate in PEM format", path)
	}
	return pool, nil
}

// parseKeyPair fails for a certificate that other nodes would refuse.
func (identity *Identity) parseKeyPair(certificatePEM, keyPEM []byte, host string) (*keyPair, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{DNSName: host, Roots: identity.authorities, Intermediates: x509.NewCertPool()}
	options.Intermediates.AppendCertsFromPEM(certificatePEM)
	var chains [][]*x509.Certificate
	for _, usage := range nodeKeyUsages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if chains, err = pair.Leaf.Verify(options); err != nil {
			return nil, fmt.Errorf("verify %s for %v: %w", CertificateFileName, usage, err)
		}
	}
	return &keyPair{Certificate: pair, expiryTime: findExpiryTime(chains)}, nil
}

// findExpiryTime returns the end of the validity of the chain that is valid for longest.
func findExpiryTime(chains [][]*x509.Certificate) (latest time.Time) {
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if earliest.NotAfter.After(latest) {
			latest = earliest.NotAfter
		}
	}
	return latest
}

// GetExpiryTime returns the time at which the current certificate or a CA of its chain expires. identity must not be nil.
func (identity *Identity) GetExpiryTime() time.Time {
	return identity.certificate.getValue().expiryTime
}

func (identity *Identity) newConfig(protocols []string) *tls.Config {
	return &tls.Config{
		NextProtos: protocols,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &identity.certificate.getValue().Certificate, nil
		},
		// Each record costs a system call, so small initial records would add CPU time.
		DynamicRecordSizingDisabled: true,
	}
}

// NewPeerConfig returns the configuration of either end of a connection between nodes, or nil if TLS is off.
func (identity *Identity) NewPeerConfig(protocols ...string) *tls.Config {
	if identity == nil {
		return nil
	}
	config := identity.newConfig(protocols)
	config.MinVersion, config.SessionTicketsDisabled = tls.VersionTLS13, true
	config.RootCAs, config.ClientCAs, config.ClientAuth = identity.authorities, identity.authorities, tls.RequireAndVerifyClientCert
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &identity.certificate.getValue().Certificate, nil
	}
	return config
}

// WrapPeerListener adds mutual TLS to listener, unless TLS is off.
func (identity *Identity) WrapPeerListener(listener net.Listener, protocol string) net.Listener {
	if identity == nil {
		return listener
	}
	return tls.NewListener(listener, identity.NewPeerConfig(protocol))
}

// WrapClientListener adds TLS to listener, unless TLS is off. It requests no client certificate,
// and negotiates the first of protocols that the client offers.
func (identity *Identity) WrapClientListener(listener net.Listener, protocols ...string) net.Listener {
	if identity == nil {
		return listener
	}
	return tls.NewListener(listener, identity.newConfig(protocols))
}

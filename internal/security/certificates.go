package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	caKeyFileName = "ca.key"
	caValidity    = 10 * 365 * 24 * time.Hour
	// clockTolerance makes a new certificate valid on a host whose clock is behind.
	clockTolerance = time.Hour
)

var (
	nodeKeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	loopbackNames = []string{"localhost", "127.0.0.1", "::1"}
	validDNSName  = regexp.MustCompile(`^\w[\w-]*(\.\w[\w-]*)*$`)
)

// CertificateRequest describes the certificates of a cluster.
type CertificateRequest struct {
	Hosts           []string      `arg:"" help:"Host names or IP addresses that the nodes advertise." name:"host"`
	OutputDirectory string        `help:"Directory of the CA, which is created unless it exists, and of one subdirectory per host." name:"output-dir" placeholder:"DIR" required:"" type:"path"`
	ExtraNames      []string      `help:"Further name, wildcard or IP address for every certificate, such as a load balancer's. By default, a renewed certificate keeps its names." name:"extra-name" placeholder:"NAME"`
	Validity        time.Duration `default:"8760h" help:"Period for which the hosts' certificates are valid."`
}

func (request CertificateRequest) checkValues() (err error) {
	for _, host := range request.Hosts {
		if net.ParseIP(host) == nil && !validDNSName.MatchString(host) {
			err = errors.Join(err, fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host))
		}
	}
	for _, name := range request.ExtraNames {
		if net.ParseIP(name) == nil && !validDNSName.MatchString(strings.TrimPrefix(name, "*.")) {
			err = errors.Join(err, fmt.Errorf("--extra-name is %q, expected a DNS name, *.DOMAIN or an IP address without a port", name))
		}
	}
	if request.Validity <= 0 {
		err = errors.Join(err, fmt.Errorf("--validity is %s, expected a positive duration", request.Validity))
	}
	return err
}

// CreateCertificates writes a TLS directory for each host. It replaces their existing certificates, but never the CA.
func CreateCertificates(request CertificateRequest) error {
	if err := request.checkValues(); err != nil {
		return err
	}
	authority, authorityPEM, err := openAuthority(request.OutputDirectory)
	if err != nil {
		return fmt.Errorf("open the CA in %s: %w", request.OutputDirectory, err)
	}
	if expiry := authority.Leaf.NotAfter; time.Until(expiry) < request.Validity {
		return fmt.Errorf("--validity is %s, but the CA expires earlier, at %s", request.Validity, expiry.Format(time.RFC3339))
	}
	for _, host := range request.Hosts {
		names, err := request.listNames(host)
		if err != nil {
			return fmt.Errorf("read the names in the previous certificate of %s (delete it to drop them): %w", host, err)
		}
		certificatePEM, keyPEM, err := issueCertificate(newNodeTemplate(names), request.Validity, &authority)
		if err != nil {
			return fmt.Errorf("issue the certificate of %s: %w", host, err)
		}
		files := map[string][]byte{CAFileName: authorityPEM, CertificateFileName: certificatePEM, KeyFileName: keyPEM}
		if err := writeFiles(filepath.Join(request.OutputDirectory, host), files); err != nil {
			return err
		}
	}
	return nil
}

// listNames returns the names for the certificate of host. Without ExtraNames, they include those of its previous one.
func (request CertificateRequest) listNames(host string) ([]string, error) {
	names := slices.Concat([]string{host}, request.ExtraNames, loopbackNames)
	path := filepath.Join(request.OutputDirectory, host, CertificateFileName)
	encoded, err := os.ReadFile(path)
	if len(request.ExtraNames) > 0 || errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(encoded)
	if block == nil {
		return nil, fmt.Errorf("%s has no PEM block", path)
	}
	previous, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	previousNames := previous.DNSNames
	for _, address := range previous.IPAddresses {
		previousNames = append(previousNames, address.String())
	}
	isListed := func(name string) bool { return slices.Contains(names, name) }
	return slices.Concat(names, slices.DeleteFunc(previousNames, isListed)), nil
}

// CreateSelfSignedCertificate writes a certificate that no one trusts, and its key, to directory.
func CreateSelfSignedCertificate(directory string) error {
	certificatePEM, keyPEM, err := issueCertificate(newNodeTemplate([]string{"spanfold.invalid"}), caValidity, nil)
	if err != nil {
		return err
	}
	if _, err := platform.OpenDirectory(directory); err != nil {
		return err
	}
	// Only this node reads the files, so their links and owners do not matter.
	return errors.Join(platform.ReplaceFile(filepath.Join(directory, CertificateFileName), certificatePEM),
		platform.ReplaceFile(filepath.Join(directory, KeyFileName), keyPEM))
}

func newNodeTemplate(names []string) *x509.Certificate {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: names[0]}, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: nodeKeyUsages}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return template
}

// openAuthority creates a CA only if directory has neither of its two files.
func openAuthority(directory string) (authority tls.Certificate, certificatePEM []byte, err error) {
	certificatePEM, certificateErr := os.ReadFile(filepath.Join(directory, CAFileName))
	keyPEM, keyErr := os.ReadFile(filepath.Join(directory, caKeyFileName))
	err = errors.Join(certificateErr, keyErr)
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		certificatePEM, keyPEM, err = issueCertificate(&x509.Certificate{
			Subject: pkix.Name{CommonName: "Spanfold CA " + rand.Text()}, KeyUsage: x509.KeyUsageCertSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}, caValidity, nil)
		if err == nil {
			err = writeFiles(directory, map[string][]byte{CAFileName: certificatePEM, caKeyFileName: keyPEM})
		}
	}
	if err == nil {
		authority, err = tls.X509KeyPair(certificatePEM, keyPEM)
	}
	return authority, certificatePEM, err
}

// issueCertificate generates a key and its certificate, which is self-signed if issuer is nil.
func issueCertificate(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockTolerance), time.Now().Add(validity)
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), errors.Join(certificateErr, keyErr)
}

func writeFiles(directory string, contentsByName map[string][]byte) error {
	_, err := platform.OpenDirectory(directory)
	if err != nil {
		return err
	}
	// All paths are resolved first, so that a refusal does not separate a certificate from its key.
	contentsByPath := map[string][]byte{}
	for name, contents := range contentsByName {
		path := filepath.Join(directory, name)
		if previous, err := os.ReadFile(path); err == nil && slices.Equal(previous, contents) {
			continue // The CA's certificate may be a link to a shared, read-only file.
		}
		if path, err = resolveReplacedFile(path); err != nil {
			return err
		}
		contentsByPath[path] = contents
	}
	for path, contents := range contentsByPath {
		err = errors.Join(err, replaceKeepingOwner(path, contents))
	}
	return err
}

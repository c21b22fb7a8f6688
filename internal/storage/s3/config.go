// Package s3 implements object.Bucket on S3-compatible storage.
package s3

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxAttempts covers a closed idle connection or a brief SlowDown. Callers retry anything longer.
const maxAttempts = 3

var bucketLookups = map[string]minio.BucketLookupType{"": minio.BucketLookupAuto, "path": minio.BucketLookupPath, "virtual": minio.BucketLookupDNS}

// Config holds the object storage settings of a worker or query node.
type Config struct {
	URL             string        `help:"S3-compatible storage for old trace blocks and results, as https://HOST/BUCKET[/PREFIX]. By default they stay on the workers' disks." placeholder:"URL"`
	Region          string        `help:"Region of the bucket. By default the server is asked for it."`
	CredentialsFile string        `help:"AWS credentials file with a default profile. Without it or --s3-credential-chain, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are required." placeholder:"FILE" type:"path"`
	CredentialChain bool          `help:"Without keys in the environment, get credentials from AWS's web identity, container or instance role provider. None of them is contacted without this flag."`
	Addressing      string        `help:"Position of the bucket's name in requests: path, or virtual for BUCKET.HOST. By default it is virtual for the hosts of AWS, Google and Alibaba."`
	Encryption      string        `help:"Server-side encryption of uploads: AES256 or aws:kms. By default the bucket's setting applies."`
	KMSKeyID        string        `name:"kms-key-id" help:"Key for --s3-encryption=aws:kms. By default the server selects one."`
	UploadAge       time.Duration `default:"24h" help:"Age at which trace blocks and results move to --s3-url."`
}

// Validate reports settings that cannot work.
func (config Config) Validate() error {
	if config.URL == "" {
		if config != (Config{UploadAge: config.UploadAge}) {
			return errors.New("--s3-url is not set, but one of its options is")
		}
		return nil
	}
	if config.UploadAge < time.Second {
		return fmt.Errorf("--s3-upload-age=%s: expected at least 1s", config.UploadAge)
	}
	if config.CredentialChain && config.CredentialsFile != "" {
		return errors.New("--s3-credential-chain and --s3-credentials-file are both set, expected at most one")
	}
	if _, isKnown := bucketLookups[config.Addressing]; !isKnown {
		return fmt.Errorf("--s3-addressing=%q: expected path or virtual", config.Addressing)
	}
	parsed, _, err := config.parseURL()
	if err == nil && config.Addressing == "virtual" && net.ParseIP(parsed.Hostname()) != nil {
		return errors.New("--s3-addressing=virtual needs a host name in --s3-url, which has an IP address")
	}
	_, encryptionErr := config.parseEncryption()
	return errors.Join(err, encryptionErr)
}

func (config Config) parseEncryption() (encrypt.ServerSide, error) {
	switch {
	case config.Encryption == "aws:kms":
		return encrypt.NewSSEKMS(config.KMSKeyID, nil)
	case config.KMSKeyID != "":
		return nil, fmt.Errorf("--s3-kms-key-id is set with --s3-encryption=%q, expected aws:kms", config.Encryption)
	case config.Encryption == "AES256":
		return encrypt.NewSSE(), nil
	case config.Encryption != "":
		return nil, fmt.Errorf("--s3-encryption=%q: expected AES256 or aws:kms", config.Encryption)
	}
	return nil, nil
}

// parseURL returns a bucket without a client. Its errors do not quote the URL, which may hold a password.
func (config Config) parseURL() (*url.URL, *Bucket, error) {
	parsed, err := url.Parse(config.URL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, nil, errors.New("--s3-url: expected https://HOST/BUCKET[/PREFIX] or the same with http")
	}
	if parsed.User != nil || parsed.RawQuery != "" {
		return nil, nil, errors.New("--s3-url holds credentials or a query: use --s3-credentials-file")
	}
	name, prefix, _ := strings.Cut(path.Clean("/" + parsed.Path)[1:]+"/", "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, nil, fmt.Errorf("--s3-url names the bucket %q: %w", name, err)
	}
	return parsed, &Bucket{name: name, prefix: prefix, listPageTimeout: listPageTimeout}, nil
}

// Open sends no request, so a node starts during an outage of the storage.
func (config Config) Open() (*Bucket, error) { return config.openWithTransport(minio.DefaultTransport) }

// openWithTransport makes all connections, also those to credential providers, through the result of newTransport.
func (config Config) openWithTransport(newTransport func(usesTLS bool) (*http.Transport, error)) (*Bucket, error) {
	parsed, bucket, err := config.parseURL()
	if err != nil {
		return nil, err
	}
	if bucket.encryption, err = config.parseEncryption(); err != nil {
		return nil, err
	}
	usesTLS := parsed.Scheme == "https"
	transport, err := newTransport(usesTLS)
	if err != nil {
		return nil, err
	}
	keys, err := config.openCredentials(transport)
	if err != nil {
		return nil, err
	}
	// All requests go to one host. A connection beyond this limit is closed after one read, and holds its port for a minute.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	bucket.client, err = minio.NewCore(parsed.Host, &minio.Options{
		Creds: keys, Secure: usesTLS, Region: config.Region, MaxRetries: maxAttempts, Transport: transport,
		BucketLookup: bucketLookups[config.Addressing],
	})
	if err != nil {
		return nil, fmt.Errorf("--s3-url: %w", err)
	}
	return bucket, nil
}

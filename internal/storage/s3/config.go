// Package s3 implements object.Bucket on S3-compatible storage.
package s3

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// maxAttempts covers a closed idle connection or a brief SlowDown. Callers retry anything longer.
const maxAttempts = 3

// Config holds the object storage settings of a worker or query node.
type Config struct {
	URL             string        `help:"S3-compatible storage for old trace blocks and results, as https://HOST/BUCKET[/PREFIX]. By default they stay on the workers' disks." placeholder:"URL"`
	Region          string        `help:"Region of the bucket. By default the server is asked for it."`
	CredentialsFile string        `help:"AWS credentials file with a default profile. Without it, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are required." placeholder:"FILE" type:"path"`
	UploadAge       time.Duration `default:"24h" help:"Age at which trace blocks and results move to --s3-url."`
}

// Validate reports settings that cannot work.
func (config Config) Validate() error {
	if config.URL == "" {
		if config.Region != "" || config.CredentialsFile != "" {
			return errors.New("--s3-url is not set, but one of its options is")
		}
		return nil
	}
	if config.UploadAge < time.Second {
		return fmt.Errorf("--s3-upload-age=%s: expected at least 1s", config.UploadAge)
	}
	_, _, err := config.parseURL()
	return err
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
func (config Config) Open() (*Bucket, error) {
	parsed, bucket, err := config.parseURL()
	if err != nil {
		return nil, err
	}
	keys, err := config.openCredentials()
	if err != nil {
		return nil, err
	}
	usesTLS := parsed.Scheme == "https"
	transport, err := minio.DefaultTransport(usesTLS)
	if err != nil {
		return nil, err
	}
	// All requests go to one host. A connection beyond this limit is closed after one read, and holds its port for a minute.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	bucket.client, err = minio.NewCore(parsed.Host, &minio.Options{
		Creds: keys, Secure: usesTLS, Region: config.Region, MaxRetries: maxAttempts, Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("--s3-url: %w", err)
	}
	return bucket, nil
}

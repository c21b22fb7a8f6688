package s3

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const renewalRetryInterval = time.Minute

// checkedProvider returns failure instead of anonymous credentials, and instead of an error, which may quote a line of the file.
type checkedProvider struct {
	credentials.Provider
	failure error
}

func (provider checkedProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, err := provider.Provider.RetrieveWithCredContext(credentialContext)
	if err != nil || value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return credentials.Value{}, provider.failure
	}
	return value, nil
}

// roleProvider gets temporary credentials, which the library renews before they expire.
type roleProvider struct {
	*credentials.IAM
	// latest stays in use after a failed renewal, until it expires. The library's mutex guards it.
	latest credentials.Value
}

func (provider *roleProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, err := provider.IAM.RetrieveWithCredContext(credentialContext)
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		provider.Expiry, err = credentials.Expiry{}, errors.New("the provider's response has no keys")
	}
	switch remaining := time.Until(provider.latest.Expiration); {
	case err == nil:
		provider.latest = value
	case remaining > 0:
		provider.SetExpiration(time.Now().Add(min(remaining, renewalRetryInterval)), 0)
	default:
		return credentials.Value{}, fmt.Errorf("--s3-credential-chain: %w", err)
	}
	return provider.latest, nil
}

// openRoleCredentials selects a provider by the environment variables of AWS's SDKs, and sends no request.
func openRoleCredentials(transport *http.Transport) (*credentials.Credentials, error) {
	transport = transport.Clone()
	provider := &credentials.IAM{Client: &http.Client{Transport: transport, Timeout: baseTimeout}}
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		provider.Endpoint, provider.Region = os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_DEFAULT_REGION")
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "" || os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		transport.Proxy = nil // A proxy would see the credentials.
	case strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return nil, errors.New("--s3-credential-chain: AWS_EC2_METADATA_DISABLED is true, and the environment names no other provider")
	default:
		transport.Proxy, provider.Endpoint = nil, strings.TrimSuffix(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/")
	}
	return credentials.New(&roleProvider{IAM: provider}), nil
}

// openCredentials uses exactly one source. Keys in a file have no expiration time, so the library reads the file
// again for each request.
func (config Config) openCredentials(transport *http.Transport) (*credentials.Credentials, error) {
	provider := checkedProvider{&credentials.EnvAWS{}, errors.New("--s3-url requires --s3-credentials-file, --s3-credential-chain, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")}
	if config.CredentialsFile != "" {
		if _, err := os.Stat(config.CredentialsFile); err != nil {
			return nil, fmt.Errorf("--s3-credentials-file: %w", err)
		}
		provider.Provider = &credentials.FileAWSCredentials{Filename: config.CredentialsFile, Profile: "default"}
		provider.failure = fmt.Errorf("--s3-credentials-file=%s: expected a readable file with aws_access_key_id and aws_secret_access_key under [default]", config.CredentialsFile)
	}
	source := credentials.New(provider)
	_, err := source.GetWithContext(nil)
	if err != nil && config.CredentialChain {
		return openRoleCredentials(transport)
	}
	return source, err
}

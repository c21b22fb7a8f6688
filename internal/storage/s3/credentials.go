package s3

import (
	"errors"
	"fmt"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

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

// openCredentials uses exactly one source, and never an instance metadata service. Keys in a file
// have no expiration time, so the library reads the file again for each request.
func (config Config) openCredentials() (*credentials.Credentials, error) {
	provider := checkedProvider{&credentials.EnvAWS{}, errors.New("--s3-url requires --s3-credentials-file, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")}
	if config.CredentialsFile != "" {
		if _, err := os.Stat(config.CredentialsFile); err != nil {
			return nil, fmt.Errorf("--s3-credentials-file: %w", err)
		}
		provider.Provider = &credentials.FileAWSCredentials{Filename: config.CredentialsFile, Profile: "default"}
		provider.failure = fmt.Errorf("--s3-credentials-file=%s: expected a readable file with aws_access_key_id and aws_secret_access_key under [default]", config.CredentialsFile)
	}
	source := credentials.New(provider)
	_, err := source.GetWithContext(nil)
	return source, err
}

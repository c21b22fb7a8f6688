package s3

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// providerMock serves all credential providers and a bucket. Every connection of its clients goes to its listener.
type providerMock struct {
	*httptest.Server
	issuedCount, lifetimeSeconds atomic.Int64
	isFailing                    atomic.Bool
	sessionToken                 atomic.Value
}

func (mock *providerMock) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	issueCredentials := func(format, provider string, isAuthorized bool) {
		if !isAuthorized || mock.isFailing.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		expiration := time.Now().Add(time.Duration(mock.lifetimeSeconds.Load()) * time.Second)
		_, _ = fmt.Fprintf(writer, format, fmt.Sprint(provider, "-", mock.issuedCount.Add(1)), expiration.UTC().Format(time.RFC3339))
	}
	const jsonFormat = `{"Code": "Success", "AccessKeyId": "a", "SecretAccessKey": "b", "Token": %q, "Expiration": %q}`
	switch request.URL.Path {
	case "/sts":
		issueCredentials(`<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
			`<AccessKeyId>a</AccessKeyId><SecretAccessKey>b</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration>`+
			`</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, "web", request.FormValue("WebIdentityToken") == "identity")
	case "/container":
		issueCredentials(jsonFormat, "container", request.Header.Get("Authorization") == "identity")
	case "/latest/api/token", "/latest/meta-data/iam/security-credentials/":
		_, _ = fmt.Fprint(writer, "identity")
	case "/latest/meta-data/iam/security-credentials/identity":
		issueCredentials(jsonFormat, "instance", request.Header.Get("X-Aws-Ec2-Metadata-Token") == "identity")
	default:
		mock.sessionToken.Store(request.Header.Get("X-Amz-Security-Token"))
		writer.WriteHeader(http.StatusNoContent)
	}
}

// startProviderMock replaces the AWS variables of the environment with those of provider.
func startProviderMock(t *testing.T, provider string) *providerMock {
	mock := &providerMock{}
	mock.Server = httptest.NewServer(mock)
	t.Cleanup(mock.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	tokenPath := filepath.Join(t.TempDir(), "token")
	otlptest.CheckNoError(t, os.WriteFile(tokenPath, []byte("identity"), 0o600))
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.URL+"/")
	t.Setenv("AWS_ENDPOINT_URL_STS", mock.URL+"/sts")
	switch provider {
	case "web":
		t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenPath)
	case "container":
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", mock.URL+"/container")
		t.Setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", tokenPath)
	}
	return mock
}

func (mock *providerMock) openBucket(usesChain bool) (*Bucket, error) {
	return Config{URL: mock.URL + "/traces", Region: "test", CredentialChain: usesChain}.OpenWithDialer(mock.dialListener)
}

func (mock *providerMock) dialListener() (net.Conn, error) {
	return net.Dial("tcp", mock.Listener.Addr().String())
}

func (mock *providerMock) checkSessionToken(t *testing.T, bucket *Bucket, expected string) {
	t.Helper()
	otlptest.CheckNoError(t, bucket.Delete("key"))
	if actual := mock.sessionToken.Load(); actual != expected {
		t.Errorf("session token is %q, expected %q", actual, expected)
	}
}

func TestCredentialChainRenewsCredentialsOfEachProvider(t *testing.T) {
	for _, provider := range []string{"web", "container", "instance"} {
		t.Run(provider, func(t *testing.T) {
			mock := startProviderMock(t, provider)
			if _, err := mock.openBucket(false); err == nil || mock.issuedCount.Load() != 0 {
				t.Errorf("without the flag, the error is %v after %d credentials, expected an error and none", err, mock.issuedCount.Load())
			}
			mock.isFailing.Store(true)
			bucket, err := mock.openBucket(true)
			otlptest.CheckNoError(t, err)
			if actual := fmt.Sprint(bucket.Delete("key")); !strings.Contains(actual, "--s3-credential-chain") || mock.sessionToken.Load() != nil {
				t.Errorf("the error is %q, expected the provider's and no request to the bucket", actual)
			}
			mock.isFailing.Store(false)
			mock.lifetimeSeconds.Store(-1)
			mock.checkSessionToken(t, bucket, provider+"-1")
			mock.lifetimeSeconds.Store(3600)
			mock.checkSessionToken(t, bucket, provider+"-2")
			mock.checkSessionToken(t, bucket, provider+"-2")
		})
	}
}

func TestFailedRenewalKeepsUnexpiredCredentials(t *testing.T) {
	for _, provider := range []string{"web", "container", "instance"} {
		for _, lifetimeSeconds := range []int64{3600, -1} {
			mock := startProviderMock(t, provider)
			mock.lifetimeSeconds.Store(lifetimeSeconds)
			source, err := openRoleCredentials(&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return mock.dialListener() }})
			otlptest.CheckNoError(t, err)
			expected, err := source.GetWithContext(nil)
			otlptest.CheckNoError(t, err)
			mock.isFailing.Store(true)
			source.Expire() // The library does this after 80% of the lifetime.
			if actual, err := source.GetWithContext(nil); (err == nil && actual == expected) != (lifetimeSeconds > 0) {
				t.Errorf("provider=%s, lifetimeSeconds=%d: the token is %q with error %v, expected %q only until it expires",
					provider, lifetimeSeconds, actual.SessionToken, err, expected.SessionToken)
			}
		}
	}
}

func TestCredentialChainFollowsEnvironment(t *testing.T) {
	mock := startProviderMock(t, "instance")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	if _, err := mock.openBucket(true); err == nil {
		t.Error("the bucket opened without a provider, expected an error")
	}
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "static")
	}
	bucket, err := mock.openBucket(true)
	otlptest.CheckNoError(t, err)
	mock.checkSessionToken(t, bucket, "static")
}

package s3

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestInvalidSettingsAreReportedWithoutSecrets(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	malformedPath := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(malformedPath, []byte("[default]\nhunter2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const validURL = "http://127.0.0.1:1/traces"
	for expected, config := range map[string]Config{
		"its options is":       {Encryption: "AES256"},
		"expected at most one": {URL: validURL, UploadAge: time.Hour, CredentialChain: true, CredentialsFile: malformedPath},
		"path or virtual":      {URL: validURL, UploadAge: time.Hour, Addressing: "dns"},
		"has an IP address":    {URL: validURL, UploadAge: time.Hour, Addressing: "virtual"},
		"AES256 or aws:kms":    {URL: validURL, UploadAge: time.Hour, Encryption: "aes"},
		"expected aws:kms":     {URL: validURL, UploadAge: time.Hour, Encryption: "AES256", KMSKeyID: "key"},
		"is not set":           {Region: "eu-west-1"},
		"expected at least 1s": {URL: validURL},
		"expected https://":    {URL: "s3://traces", UploadAge: time.Hour},
		`the bucket ""`:        {URL: "http://127.0.0.1:1", UploadAge: time.Hour},
		"holds credentials":    {URL: "http://user:hunter2@127.0.0.1:1/traces", UploadAge: time.Hour},
		"AWS_ACCESS_KEY_ID":    {URL: validURL, UploadAge: time.Hour},
		"no such file":         {URL: validURL, UploadAge: time.Hour, CredentialsFile: malformedPath + ".absent"},
		"under [default]":      {URL: validURL, UploadAge: time.Hour, CredentialsFile: malformedPath},
	} {
		err := config.Validate()
		if err == nil {
			_, err = config.Open()
		}
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%+v: the error is %v, expected %q and no secret", config, err, expected)
		}
	}
}

func TestURLSelectsBucketAndPrefix(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for path, expected := range map[string]string{"/traces": "", "/traces/": "", "/traces/a/b": "a/b/", "/traces//a/": "a/"} {
		bucket, err := Config{URL: "http://127.0.0.1:1" + path}.Open()
		if err != nil || bucket.name != "traces" || bucket.prefix != expected {
			t.Errorf("path %q selects %+v with error %v, expected the prefix %q of traces", path, bucket, err, expected)
		}
	}
}

package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func writeCredentials(t *testing.T, path, sessionToken string) {
	otlptest.CheckNoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token="+sessionToken), 0o600))
}

func openBucket(t *testing.T, handler http.HandlerFunc) (bucket *Bucket, credentialsPath string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	credentialsPath = filepath.Join(t.TempDir(), "credentials")
	writeCredentials(t, credentialsPath, "first")
	bucket, err := Config{URL: server.URL + "/traces", Region: "test", CredentialsFile: credentialsPath}.Open()
	otlptest.CheckNoError(t, err)
	return bucket, credentialsPath
}

func TestReplacedCredentialsNeedNoRestart(t *testing.T) {
	tokens := make(chan string, 4)
	bucket, path := openBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		tokens <- request.Header.Get("X-Amz-Security-Token")
		writer.WriteHeader(http.StatusNoContent)
	})
	for _, expected := range []string{"first", "second"} {
		writeCredentials(t, path, expected)
		otlptest.CheckNoError(t, bucket.Delete("key"))
		if actual := <-tokens; actual != expected {
			t.Errorf("session token is %q, expected %q", actual, expected)
		}
	}
	for _, content := range []string{"[default]\nhunter2\n", "[default]\n"} {
		otlptest.CheckNoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual := fmt.Sprint(bucket.Delete("key")); !strings.Contains(actual, "under [default]") || strings.Contains(actual, "hunter2") {
			t.Errorf("error for %q is %q, expected the required keys and no secret", content, actual)
		}
	}
}

func TestListTimeoutAppliesToEachPage(t *testing.T) {
	const pageCount, pageDelay = 25, 100 * time.Millisecond
	bucket, _ := openBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.FormValue("continuation-token"))
		if time.Sleep(pageDelay); index > 0 && request.FormValue("prefix") == "stalled" {
			<-request.Context().Done()
		}
		_, _ = fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%d</Key></Contents><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>",
			index, index+1 < pageCount, index+1)
	})
	bucket.listPageTimeout = (pageCount - 5) * pageDelay
	if keys, err := bucket.List(""); err != nil || len(keys) != pageCount {
		t.Errorf("listed %d keys with error %v, expected %d", len(keys), err, pageCount)
	}
	if keys, err := bucket.List("stalled"); err == nil {
		t.Errorf("a stalled listing returned %q, expected an error", keys)
	}
}

func TestReadSizeIsZeroOnlyForAbsentKey(t *testing.T) {
	for statusCode, isAbsent := range map[int]bool{http.StatusNotFound: true, http.StatusForbidden: false} {
		bucket, _ := openBucket(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) })
		if size, err := bucket.ReadSize("key"); size != 0 || (err == nil) != isAbsent {
			t.Errorf("status=%d: size is %d with error %v, expected 0 and is_absent=%t", statusCode, size, err, isAbsent)
		}
	}
}

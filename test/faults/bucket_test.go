package faults

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// outagePhaseDuration exceeds maxSealingGap, so sealing must continue during an outage.
const outagePhaseDuration = 35 * time.Second

// memoryBucket serves the four S3 operations that the nodes use. It checks no signature.
type memoryBucket struct {
	mutex     sync.Mutex
	objects   map[string][]byte
	readCount int
	// outagePhase increases every outagePhaseDuration during the faults. Requests fail in two of six phases.
	outagePhase, failedRequestCount, deletedBlockCount atomic.Int64
}

// startServing returns the flags with which nodes compact and upload their objects during a run.
func (bucket *memoryBucket) startServing(t *testing.T) []string {
	bucket.objects = map[string][]byte{}
	t.Cleanup(func() { // It runs after the server has closed.
		if t.Logf("the bucket has %d objects and served %d reads", len(bucket.objects), bucket.readCount); bucket.readCount == 0 {
			t.Error("expected reads of uploaded objects")
		}
	})
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = test\naws_secret_access_key = test\n"), 0o600))
	return []string{"--s3-url=" + startServer(t, bucket.serveRequest) + "/bucket", "--s3-region=test", "--s3-credentials-file=" + credentialsPath, "--s3-upload-age=20s"}
}

func (bucket *memoryBucket) startOutages(cluster *cluster) (stop func()) {
	stopLoop := cluster.startLoop(outagePhaseDuration, func(*node) { cluster.logEvent("bucket outage phase %d", bucket.outagePhase.Add(1)) })
	stop = func() {
		stopLoop()
		bucket.outagePhase.Store(0)
	}
	cluster.t.Cleanup(stop)
	return stop
}

func isRetentionRecord(key string, _ []byte) bool { return strings.Contains(key, "/retention/") }

// deleteRetentionRecords is the command of docs/operations.md that applies a shortened retention to the bucket.
func (bucket *memoryBucket) deleteRetentionRecords() {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	maps.DeleteFunc(bucket.objects, isRetentionRecord)
}

func (bucket *memoryBucket) serveRequest(writer http.ResponseWriter, request *http.Request) {
	var body []byte
	if request.Method == http.MethodPut {
		var err error // Without TLS, the client sends signed chunks.
		if body, err = io.ReadAll(httputil.NewChunkedReader(request.Body)); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
	}
	switch phase := bucket.outagePhase.Load(); phase % 6 {
	case 1:
		bucket.failedRequestCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	case 4: // The request takes effect at the end of the phase, which may be after its timeout.
		for bucket.failedRequestCount.Add(1); bucket.outagePhase.Load() == phase; {
			time.Sleep(pollInterval)
		}
	}
	// A paused reader must not block others, so the object is sent without the mutex.
	if data := bucket.applyRequest(writer, request, body); data != nil {
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(data))
	}
}

// applyRequest returns the object that request reads, or responds and returns nil.
func (bucket *memoryBucket) applyRequest(writer http.ResponseWriter, request *http.Request, body []byte) []byte {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	switch key := strings.TrimPrefix(request.URL.Path, "/bucket/"); {
	case request.Method == http.MethodPut:
		bucket.objects[key] = body
	case request.Method == http.MethodDelete:
		if delete(bucket.objects, key); strings.Contains(key, "/blocks.") && !isRetentionRecord(key, nil) {
			bucket.deletedBlockCount.Add(1)
		}
		writer.WriteHeader(http.StatusNoContent)
	case request.URL.Query().Has("list-type"):
		fmt.Fprint(writer, "<ListBucketResult>")
		for _, listed := range slices.Sorted(maps.Keys(bucket.objects)) {
			if strings.HasPrefix(listed, request.FormValue("prefix")) {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", listed)
			}
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	case bucket.objects[key] == nil:
		writer.WriteHeader(http.StatusNotFound)
	default:
		bucket.readCount++
		return bucket.objects[key]
	}
	return nil
}

package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
)

const (
	maxConcurrentResultQueries = 16
	maxConcurrentSpanStreams   = 4
	// Parsing YAML takes many times the memory of its text.
	maxConcurrentRuleUploads = 2
	// Up to maxQueuedRequestCount requests of one route wait for up to queueTimeout. Further ones are refused at once.
	maxQueuedRequestCount = 64
	queueTimeout          = 30 * time.Second
	// transferTimeout limits the upload of a body and each write of a response, so that a stalled
	// client releases its slot and its snapshot.
	transferTimeout = time.Minute
)

// limitCostlyRoutes limits the concurrency of the routes of handler whose cost a client controls.
func limitCostlyRoutes(handler http.Handler, limiter *cpulimit.Limiter) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle("GET /spanfold/v1/results", limitConcurrency(paceRequests(handler, limiter), maxConcurrentResultQueries))
	mux.Handle("GET /spanfold/v1/usage", limitConcurrency(paceRequests(handler, limiter), maxConcurrentResultQueries))
	mux.Handle("GET /spanfold/v1/pipeline", limitConcurrency(handler, maxConcurrentResultQueries))
	mux.Handle("POST /spanfold/v1/rules", limitConcurrency(handler, maxConcurrentRuleUploads))
	mux.Handle("POST /spanfold/v1/rules/diff", limitConcurrency(handler, maxConcurrentRuleUploads))
	mux.Handle("POST /spanfold/v1/rules/preview", limitConcurrency(handler, maxConcurrentRuleUploads))
	mux.Handle("GET /spanfold/v1/traces/{id}/spans", limitConcurrency(paceRequests(handler, limiter), maxConcurrentSpanStreams))
	return mux
}

func limitConcurrency(handler http.Handler, slotCount int64) http.HandlerFunc {
	slots := semaphore.NewWeighted(slotCount)
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		defer requestCount.Add(-1)
		ctx, cancel := context.WithTimeout(request.Context(), queueTimeout)
		defer cancel()
		if requestCount.Add(1) > slotCount+maxQueuedRequestCount || slots.Acquire(ctx, 1) != nil {
			writeError(writer, fmt.Errorf("this node is running its limit of %d requests for %s; retry later", slotCount, request.URL.Path))
			return
		}
		defer slots.Release(1)
		if request.Method == http.MethodPost {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout)) // It fails only after a disconnect.
		}
		handler.ServeHTTP(deadlineWriter{writer}, request)
	}
}

// paceRequests makes the requests of handler share the CPU time of the node's reads.
func paceRequests(handler http.Handler, limiter *cpulimit.Limiter) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, finishTask := limiter.StartTask(request.Context())
		defer finishTask()
		handler.ServeHTTP(PaceWriter(ctx, writer), request.WithContext(ctx))
	}
}

// PaceWriter makes each write a checkpoint of the cpulimit task of ctx, which is not charged for the write itself.
func PaceWriter(ctx context.Context, writer http.ResponseWriter) http.ResponseWriter {
	return pacedWriter{ResponseWriter: writer, ctx: ctx}
}

type pacedWriter struct {
	http.ResponseWriter
	ctx context.Context
}

// Unwrap serves http.ResponseController.
func (writer pacedWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }

func (writer pacedWriter) Write(data []byte) (byteCount int, err error) {
	cpulimit.Exclude(writer.ctx, func() { byteCount, err = writer.ResponseWriter.Write(data) })
	return byteCount, err
}

// StreamBody calls writeBody with transferTimeout on each write. A failure aborts the response, so a
// client cannot take a truncated body for a complete one.
func StreamBody(writer http.ResponseWriter, writeBody func(io.Writer) error) {
	if writeBody(deadlineWriter{writer}) != nil {
		panic(http.ErrAbortHandler)
	}
}

// deadlineWriter applies transferTimeout to each write.
type deadlineWriter struct{ http.ResponseWriter }

func (writer deadlineWriter) Write(data []byte) (int, error) {
	controller := http.NewResponseController(writer.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // If it fails, so does the write.
	// HTTP/2 resets a stream at its deadline even between writes.
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	return writer.ResponseWriter.Write(data)
}

package httpapi

import (
	"net/http"
	"strings"
)

// RequireFormedCluster responds with a retryable error while checkFormed fails. It exempts the status, the
// administration of nodes and the web UI's files, with which an operator completes the cluster.
func RequireFormedCluster(checkFormed func() error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, path := next, request.URL.Path
		isExempt := path == "/" || path == "/spanfold/v1/status" ||
			strings.HasPrefix(path, "/static/") || strings.HasPrefix(path, "/spanfold/v1/nodes/")
		if !isExempt {
			if err := checkFormed(); err != nil {
				handler = serveJSON(func(*http.Request) (any, error) { return nil, err })
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

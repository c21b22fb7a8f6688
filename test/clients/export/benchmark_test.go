package export_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// BenchmarkClusterCost prints the report of spanfold-bench for each export, with a destination that
// discards its requests. BENCH_FLAGS holds further flags.
func BenchmarkClusterCost(b *testing.B) {
	sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The sender repeats a failed request.
	}))
	defer sink.Close()
	for _, test := range []struct{ name, flag string }{{"none", "--forward-endpoint="}, {"forwarding", "--forward-endpoint=" + sink.URL}, {"remote_write", "--remote-write-url=" + sink.URL}} {
		b.Run(test.name, func(b *testing.B) {
			arguments := []string{"run", "./cmd/spanfold-bench", "--executable=" + clustertest.BuildBinary(b), "--node-argument=" + test.flag}
			for b.Loop() {
				fmt.Printf("%s\n", runProgram(b, "../../..", "go", slices.Concat(arguments, strings.Fields(os.Getenv("BENCH_FLAGS")))...))
			}
		})
	}
}

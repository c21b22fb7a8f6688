package storage_test

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/s3"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	waitTimeout   = 3 * time.Minute
	spansPerTrace = 500 // Enough for a block of several chunks.
	countRules    = `groups: [{name: test, rules: [{record: spans, expr: '{} | count_over_time()'}]}]`
)

var waitUntil = clustertest.Waiter{Timeout: waitTimeout}.WaitUntil

func writeFile(tb testing.TB, content string) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "file.yaml")
	otlptest.CheckNoError(tb, os.WriteFile(path, []byte(content), 0o600))
	return path
}

type environment struct {
	*localcluster.Cluster
	client *api.Client
}

func startCluster(tb testing.TB, arguments ...string) environment {
	return startClusterWithOptions(tb, localcluster.Options{RulesPath: writeFile(tb, countRules), NodeArguments: arguments})
}

func listBucketArguments(config s3.Config, extraArguments ...string) []string {
	return append(extraArguments, "--window=2s", "--lateness=6s", "--flush-interval=2s", "--partitions=1", "--s3-url="+config.URL, "--s3-credentials-file="+config.CredentialsFile)
}

func startClusterWithOptions(tb testing.TB, options localcluster.Options) environment {
	options.CollectorCount, options.NodeArguments = 1, append([]string{"--sample-ratio=0"}, options.NodeArguments...)
	cluster := clustertest.StartCluster(tb, options)
	return environment{Cluster: cluster, client: api.NewClient(cluster.Description.API)}
}

// sendErrorTrace returns the end time of the trace's spans.
func (environment environment) sendErrorTrace(tb testing.TB, id pcommon.TraceID) int64 {
	traces, endTime := ptrace.NewTraces(), time.Now().Add(2*time.Second)
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := range spansPerTrace {
		span := spans.AppendEmpty()
		span.SetTraceID(id)
		span.SetSpanID(pcommon.SpanID{1, byte(index), byte(index >> 8)})
		span.SetName(rand.Text() + rand.Text() + rand.Text())
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(endTime))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(endTime))
		span.Status().SetCode(ptrace.StatusCodeError)
	}
	environment.sendTraces(tb, traces)
	return endTime.Unix()
}

func (environment environment) sendTraces(tb testing.TB, traces ptrace.Traces) {
	client, err := exporter.Dial(environment.Description.Nodes[0].OTLPHTTP)
	otlptest.CheckNoError(tb, err)
	defer client.Close()
	waitUntil(tb, func() error {
		_, err := client.Export(tb.Context(), otlptest.EncodeTraces(tb, traces), exporter.Options{})
		return err
	})
}

// putUnlistedBlock writes a block that no catalog lists, as a put that took effect after its timeout does. It returns the key.
func putUnlistedBlock(tb testing.TB, bucket object.Bucket, directory string, maxTime int64) string {
	name := state.FormatObjectName(state.CollectionBlocks.SelectPartition(0), state.Guard{Record: state.KindStore.FormatName(0), Revision: 1}, uint64(maxTime))
	key := object.FormatUploadedKey(&state.Object{Name: name, BucketDirectory: directory, Contents: state.Contents{MaxTime: maxTime}})
	waitUntil(tb, func() error { return bucket.Put(key, []byte("unlisted")) })
	return key
}

func (environment environment) checkTrace(tb testing.TB, id pcommon.TraceID) error {
	trace, err := environment.client.GetTrace(tb.Context(), id.String())
	if actual := strings.Count(string(trace.Trace), `"spanId"`); err == nil && (trace.Status != api.TraceComplete || actual != spansPerTrace) {
		return fmt.Errorf("trace %s is %s with %d spans, expected complete with %d", id, trace.Status, actual, spansPerTrace)
	}
	return err
}

func (environment environment) waitForStatus(tb testing.TB, isExpected func(api.Status) bool) {
	tb.Helper()
	waitUntil(tb, func() error {
		status, err := environment.client.GetStatus(tb.Context())
		if err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
}

func (environment environment) openMetadata(tb testing.TB) *etcdstore.Store {
	var address string
	environment.waitForStatus(tb, func(status api.Status) bool {
		for _, node := range status.Nodes {
			address = cmp.Or(node.MetaAddress, address)
		}
		return true
	})
	store, err := etcdstore.Open([]string{address}, nil)
	otlptest.CheckNoError(tb, err)
	tb.Cleanup(func() { otlptest.CheckNoError(tb, store.Close()) })
	return store
}

func commitWrites(tb testing.TB, store meta.Store, writes []meta.Write) {
	for batch := range slices.Chunk(writes, meta.MaxTransactionWrites) {
		waitUntil(tb, func() error {
			_, err := store.Commit(nil, batch)
			return err
		})
	}
}

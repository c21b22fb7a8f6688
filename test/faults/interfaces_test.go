package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	interfaceReadInterval = 2 * time.Second
	// interfaceReadTimeout outlasts a pause, so that the reply of a resumed node is recorded.
	interfaceReadTimeout  = 30 * time.Second
	maxReportedViolations = 5 // Per check.
)

var checksInterfaces = flag.Bool("interfaces", false, "also check PromQL, the Tempo API, the exports, backups and retention, in a variant that the seed selects")

// findings counts the comparisons and the violations of each check.
type findings struct {
	comparisonCounts, violationCounts map[string]int
	err                               error
}

func newFindings() *findings {
	return &findings{comparisonCounts: map[string]int{}, violationCounts: map[string]int{}}
}

func (found *findings) expectTrue(check string, condition bool, format string, arguments ...any) {
	if found.comparisonCounts[check]++; condition {
		return
	}
	if found.violationCounts[check]++; found.violationCounts[check] <= maxReportedViolations {
		found.err = errors.Join(found.err, fmt.Errorf("%s: %s", check, fmt.Sprintf(format, arguments...)))
	}
}

// recordingClient retains the replies that verify.Check compares with the reference. They are the
// expected values of the other interfaces.
type recordingClient struct {
	*api.Client
	mutex   sync.Mutex
	results []api.Result
	traces  map[string]api.Trace
}

func (client *recordingClient) StreamResults(ctx context.Context, query api.ResultQuery, visit func(api.Result) error) error {
	return client.Client.StreamResults(ctx, query, func(result api.Result) error {
		client.mutex.Lock()
		client.results = append(client.results, result)
		client.mutex.Unlock()
		return visit(result)
	})
}

func (client *recordingClient) GetTrace(ctx context.Context, hexID string) (api.Trace, error) {
	trace, err := client.Client.GetTrace(ctx, hexID)
	if err == nil {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		client.traces[hexID] = trace
	}
	return trace, err
}

// interfaceRecord holds what the clients and servers of -interfaces have received.
type interfaceRecord struct {
	variant
	bucket memoryBucket

	mutex          sync.Mutex
	queries        []queryReply
	searches       []searchReply
	lookups        []lookupReply
	writtenSamples []sample // In order of arrival.
	forwardedSpans []storedSpan
	exemplars      []queryReply
	ruleChanges    []ruleChange
	// finalizedStatuses were read while a stream was finalized and not closed.
	finalizedStatuses []api.Status
	backup            backupRecord
	retentionReads    []retentionRead
}

func appendLocked[Element any](record *interfaceRecord, list *[]Element, elements ...Element) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	*list = append(*list, elements...)
}

func (record *interfaceRecord) checkReplies(found *findings, samples *expectedSamples, traces *expectedTraces) {
	for _, reply := range record.queries {
		samples.checkQuery(found, reply)
	}
	for _, reply := range record.searches {
		traces.checkSearch(found, reply)
	}
	for _, reply := range record.lookups {
		traces.checkLookup(found, reply)
	}
	for _, reply := range record.exemplars {
		samples.checkExemplars(found, reply)
	}
	for _, change := range record.ruleChanges {
		samples.checkRuleChange(found, change)
	}
	for _, status := range record.finalizedStatuses {
		found.expectTrue("redundancy", !status.Redundant, "redundant is true at cluster time %d, expected false while a stream is finalized", status.ClusterTime)
	}
}

// checkStorage checks the reads that follow the history check.
func (record *interfaceRecord) checkStorage(found *findings, samples *expectedSamples, traces *expectedTraces) {
	record.backup.checkRestore(found, samples, traces)
	checkRetention(found, record.retentionReads, samples, traces)
}

func (record *interfaceRecord) checkExports(found *findings, samples *expectedSamples, traces *expectedTraces) {
	record.mutex.Lock()
	writtenSamples, forwardedSpans := record.writtenSamples, record.forwardedSpans
	record.mutex.Unlock()
	samples.checkRemoteWrite(found, writtenSamples)
	samples.checkPartialSamples(found, writtenSamples, traces.acknowledgments)
	traces.checkForwarding(found, forwardedSpans)
}

// interfaceReader reads from one query node, which reported status before the first read.
type interfaceReader struct {
	ctx    context.Context
	server *node
	status api.Status
	record *interfaceRecord
}

// fetchBody also returns a description of the request and of the response's warnings.
// A status other than 200 is an *api.Error.
func (reader interfaceReader) fetchBody(path string, parameters url.Values, contentType string) (body []byte, description string, err error) {
	description = fmt.Sprintf("%s %v on %s at %s", path, parameters, reader.server.id, time.Now().Format(time.TimeOnly))
	request, err := http.NewRequestWithContext(reader.ctx, http.MethodGet, "http://"+reader.server.formatAddress(apiPortOffset)+path+"?"+parameters.Encode(), nil)
	if err != nil {
		return nil, description, err
	}
	request.Header.Set("Accept", contentType)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, description, err
	}
	defer response.Body.Close()
	for _, warning := range response.Header.Values("Warning") {
		description += ", with the warning " + warning
	}
	if body, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		err = &api.Error{StatusCode: response.StatusCode, Message: fmt.Sprintf("%s: status %d: %s", description, response.StatusCode, body)}
	}
	return body, description, err
}

// readInterfaces reads the newest windows, and older ones since the Unix time firstWindow that roundIndex selects.
func (record *interfaceRecord) readInterfaces(cluster *cluster, server *node, firstWindow int64, roundIndex int) error {
	ctx, cancel := context.WithTimeout(cluster.ctx, interfaceReadTimeout)
	defer cancel()
	status, err := server.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	reader := interfaceReader{ctx: ctx, server: server, status: status, record: record}
	end := findSealedBoundary(status)
	if sealedCount := (end - firstWindow) / windowSeconds; roundIndex%2 == 1 && sealedCount > 0 {
		end -= int64(roundIndex*roundIndex) % sealedCount * windowSeconds
	}
	return errors.Join(reader.readPromQL(firstWindow, end-2*windowSeconds, end), reader.readTempo(end-2*windowSeconds, end))
}

// startReading returns a function that ends the reads, and one that then checks the record, after verify.Check has used verified.
func (record *interfaceRecord) startReading(traffic *traffic) (stopReading func(), check func(verified *recordingClient, runFaults func(schedule string))) {
	if !*checksInterfaces {
		return func() {}, func(*recordingClient, func(string)) {}
	}
	cluster, firstWindow := traffic.cluster, traffic.fleet.Start().Truncate(window).Unix()
	ctx, cancel := context.WithCancel(cluster.ctx)
	var reads sync.WaitGroup
	reads.Go(func() {
		for index := 0; load.SleepUntil(ctx, time.Now().Add(interfaceReadInterval)) == nil; index++ {
			servers := cluster.listNodes(roleQuery)
			reads.Go(func() {
				if err := record.readInterfaces(cluster, servers[index%len(servers)], firstWindow, index); errors.As(err, new(*api.Error)) {
					cluster.logEvent("a read failed, which a fault allows: %v", err)
				}
			})
		}
	})
	cluster.t.Cleanup(reads.Wait)
	stopReading = func() {
		cancel()
		reads.Wait()
	}
	return stopReading, func(verified *recordingClient, runFaults func(string)) {
		record.checkRun(traffic, verified, firstWindow, runFaults)
	}
}

// checkRun reads the whole run once more, waits for the exports, and runs all checks.
func (record *interfaceRecord) checkRun(traffic *traffic, verified *recordingClient, firstWindow int64, runFaults func(string)) {
	cluster := traffic.cluster
	cluster.logEvent("%d PromQL replies, %d searches and %d lookups during the run", len(record.queries), len(record.searches), len(record.lookups))
	if len(record.queries) == 0 || len(record.searches) == 0 || len(record.lookups) == 0 {
		cluster.t.Error("expected replies of each type during the run")
	}
	reader := interfaceReader{ctx: cluster.ctx, server: cluster.listNodes(roleQuery)[0], status: cluster.waitUntilRedundant(), record: record}
	for end := findSealedBoundary(reader.status); end >= firstWindow; end -= 4 * windowSeconds {
		cluster.requireNoError(errors.Join(reader.readPromQL(firstWindow, end-4*windowSeconds, end), reader.readTempo(end-4*windowSeconds, end)))
	}
	ruleSets, err := verify.FetchRuleSets(cluster.ctx, verified)
	cluster.requireNoError(err)
	samples, samplesErr := buildExpectedSamples(ruleSets, verified.results)
	traces, tracesErr := buildExpectedTraces(verified.traces, traffic)
	cluster.requireNoError(errors.Join(samplesErr, tracesErr))
	var found *findings
	if err := cluster.waitUntil(operationTimeout, func() error {
		found = newFindings()
		record.checkExports(found, samples, traces)
		count := found.violationCounts["remote_write_missing"] + found.violationCounts["remote_write_settled"] +
			found.violationCounts["remote_write_progress"] + found.violationCounts["forward_missing"]
		if count > 0 {
			return fmt.Errorf("%d samples and spans are not exported", count)
		}
		return nil
	}); err != nil {
		cluster.t.Error(err)
	}
	record.checkReplies(found, samples, traces)
	defer func() { // The next steps may end the goroutine.
		if found.err != nil {
			cluster.t.Error(found.err)
		}
	}()
	cluster.logEvent("interface violations before the restore and the expiry: %v", found.err)
	var restore sync.WaitGroup
	defer restore.Wait()
	restore.Go(func() { record.backup.readRestoredCluster(cluster.t, traces) })
	record.runExpiry(traffic, traces, runFaults)
	restore.Wait()
	record.checkStorage(found, samples, traces)
	cluster.logEvent("interface comparisons: %v; violations: %v", found.comparisonCounts, found.violationCounts)
	for check := range interfaceDefects {
		if found.comparisonCounts[check] == 0 && record.requiresCheck(check) {
			cluster.t.Errorf("check %s made no comparison, expected at least one", check)
		}
	}
}

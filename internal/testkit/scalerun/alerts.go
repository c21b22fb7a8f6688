package scalerun

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	alertTimeout = 10 * time.Second
	// maxAlertsInFlight bounds the sockets. A query that is due beyond it counts as failed.
	maxAlertsInFlight = 512
)

// AlertOptions is the command line that sends the queries of an alert evaluator.
type AlertOptions struct {
	APIs             []string      `name:"api" required:"" placeholder:"URL" help:"URL of a query node. Queries take the nodes in turn."`
	QueriesPerSecond int           `default:"93" help:"The default evaluates each of 1,400 rules every 15 s."`
	QueryDuration    time.Duration `required:"" help:"How long to send queries."`
	Series           string        `default:"alerts" help:"Name of the series in the output."`

	Workload workload.Config       `embed:"" group:"Workload"`
	Security security.ClientConfig `embed:""`
}

// listAlertQueries returns one query per recording rule, over its last 5 minutes.
func listAlertQueries(config workload.Config) (queries []string) {
	for _, rule := range workload.GenerateRules(config) {
		format := "max(max_over_time(%s[5m])) > 0"
		switch {
		case rule.Keep || rule.Name == workload.HighCardinalityRuleName:
			continue
		case strings.Contains(rule.Expression, "histogram_over_time"):
			format = "histogram_quantile(0.99, sum(sum_over_time(%s[5m]))) > 0"
		case strings.Contains(rule.Expression, "count_over_time"), strings.Contains(rule.Expression, "sum_over_time"):
			format = "sum(sum_over_time(%s[5m])) > 0"
		}
		queries = append(queries, fmt.Sprintf(format, rule.Name))
	}
	return queries
}

// alertResults holds the outcomes of the current interval.
type alertResults struct {
	mutex         sync.Mutex
	latencies     load.LatencyHistogram
	answeredCount int
	failedCount   int
	lastErr       error
}

func (results *alertResults) addOutcome(dueTime time.Time, err error) {
	results.mutex.Lock()
	defer results.mutex.Unlock()
	if err != nil {
		results.failedCount, results.lastErr = results.failedCount+1, err
		return
	}
	results.answeredCount++
	results.latencies.AddLatency(time.Since(dueTime))
}

// SendAlerts sends queries in open loop, and writes their rate and their latency from the due time as CSV rows.
func SendAlerts(ctx context.Context, options *AlertOptions, output io.Writer, progress *log.Logger) error {
	credentials, err := options.Security.LoadCredentials()
	if err != nil {
		return err
	}
	if err := options.Workload.CheckRanges(); err != nil {
		return err
	}
	if options.QueriesPerSecond < 1 {
		return fmt.Errorf("--queries-per-second is %d, expected at least 1", options.QueriesPerSecond)
	}
	ctx, cancel := context.WithTimeout(ctx, options.QueryDuration)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var results alertResults
	tasks.Go(func() { sendQueries(ctx, options, credentials, &results) })
	return writeIntervals(ctx, output, func(elapsedSeconds float64) (map[seriesKey]float64, error) {
		results.mutex.Lock()
		defer results.mutex.Unlock()
		latency := results.latencies.SummarizeLatency()
		values := map[seriesKey]float64{
			{metricAlertRate, options.Series + " answered"}: float64(results.answeredCount) / elapsedSeconds,
			{metricAlertRate, options.Series + " failed"}:   float64(results.failedCount) / elapsedSeconds,
			{metricAlertSeconds, options.Series + " p50"}:   latency.P50.Seconds(),
			{metricAlertSeconds, options.Series + " p99"}:   latency.P99.Seconds(),
		}
		if results.lastErr != nil {
			progress.Printf("%d queries failed; the last: %.300s", results.failedCount, results.lastErr.Error())
		}
		results.latencies, results.answeredCount, results.failedCount, results.lastErr = load.LatencyHistogram{}, 0, 0, nil
		return values, nil
	})
}

func sendQueries(ctx context.Context, options *AlertOptions, credentials security.Credentials, results *alertResults) {
	queries, start := listAlertQueries(options.Workload), time.Now()
	client := credentials.NewHTTPClient()
	client.Timeout = alertTimeout
	inFlight := make(chan struct{}, maxAlertsInFlight)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for index := 0; ; index++ {
		dueTime := start.Add(time.Duration(index) * time.Second / time.Duration(options.QueriesPerSecond))
		if load.SleepUntil(ctx, dueTime) != nil {
			return
		}
		select {
		case inFlight <- struct{}{}:
			tasks.Go(func() {
				results.addOutcome(dueTime, runQuery(client, options.APIs[index%len(options.APIs)], queries[index%len(queries)]))
				<-inFlight
			})
		default:
			results.addOutcome(dueTime, fmt.Errorf("%d queries are in progress", maxAlertsInFlight))
		}
	}
}

func runQuery(client *http.Client, api, query string) error {
	response, err := client.Get(api + "/prometheus/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: status %d from %s: %s", query, response.StatusCode, api, body)
	}
	return err
}

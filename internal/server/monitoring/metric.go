package monitoring

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// metric defines a counter if its name ends in _total, and otherwise a gauge.
type metric struct {
	name, help  string
	labelNames  []string
	description *prometheus.Desc
}

// allMetrics is also the source of the table in docs/reference/metrics.md.
var allMetrics []*metric

func defineMetric(name, help string, labelNames ...string) *metric {
	defined := &metric{name: name, help: help, labelNames: labelNames, description: prometheus.NewDesc(name, help, labelNames, nil)}
	allMetrics = append(allMetrics, defined)
	return defined
}

// scrape receives the samples of one request for /metrics.
type scrape chan<- prometheus.Metric

func (output scrape) addSample(defined *metric, value float64, labelValues ...string) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(defined.name, "_total") {
		valueType = prometheus.CounterValue
	}
	for index, text := range labelValues {
		labelValues[index] = strings.ToValidUTF8(text, "\uFFFD")
	}
	output <- prometheus.MustNewConstMetric(defined.description, valueType, value, labelValues...)
}

func (output scrape) addBoolean(defined *metric, value bool, labelValues ...string) {
	if value {
		output.addSample(defined, 1, labelValues...)
	} else {
		output.addSample(defined, 0, labelValues...)
	}
}

// nodeCollector implements prometheus.Collector.
type nodeCollector struct{ handler *Handler }

func (nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, defined := range allMetrics {
		descriptions <- defined.description
	}
}

func (collector nodeCollector) Collect(samples chan<- prometheus.Metric) {
	output := scrape(samples)
	for _, role := range collector.handler.roleNames {
		output.addBoolean(nodeReady, collector.handler.checkReady(role) == nil, role)
	}
	if identity := collector.handler.identity; identity != nil {
		output.addSample(certificateExpiry, float64(identity.GetExpiryTime().Unix()))
	}
	if server := collector.handler.receiver.Load(); server != nil {
		for reason, requestCount := range server.GetFailureCounts() {
			output.addSample(failedRequests, float64(requestCount), reason)
		}
	}
	if network := collector.handler.network.Load(); network != nil {
		output.addNetworkMetrics(network)
	}
	node := collector.handler.node.Load()
	if node == nil {
		return
	}
	if observation := node.BuildObservation(); observation != nil {
		output.addNodeMetrics(observation)
		if observation.Snapshot != nil {
			output.addClusterMetrics(observation, node.Query())
		}
	}
}

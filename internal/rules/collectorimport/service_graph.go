package collectorimport

import (
	"fmt"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// An edge is a server or consumer span with its parent, a root server span, or a client span that names a database.
// So in the rules, isDatabase tells the last from the others.
const (
	isDatabase = "kind = client"
	hasCaller  = "(parent:kind = client || parent:kind = producer) && parent.resource.service.name != nil"
	isFailed   = "status = error || (kind != client && parent:status = error)"
)

// serviceGraphTuningKeys configure the connector's memory and export, not what it counts.
var serviceGraphTuningKeys = []string{
	"store", "cache_loop", "store_expiration_loop", "metrics_flush_interval", "metrics_timestamp_offset", "metrics_exporter",
}

// formatAttribute returns the first of keys that a span, or its parent, has. The connector prefers the resource.
func formatAttribute(isOfParent bool, keys ...string) string {
	scopes := []traceql.Scope{traceql.ScopeResource, traceql.ScopeSpan}
	if isOfParent {
		scopes = []traceql.Scope{traceql.ScopeParentResource, traceql.ScopeParentSpan}
	}
	var fields []string
	for _, key := range keys {
		fields = append(fields, formatField(scopes[0], key), formatField(scopes[1], key))
	}
	return formatCall("coalesce", fields...)
}

func formatByEdgeType(forDatabase, forOthers string) string {
	return fmt.Sprintf("coalesce(when(%s, %s), when(kind != client, %s))", isDatabase, forDatabase, forOthers)
}

func (c *converter) convertServiceGraph(node *yaml.Node) {
	settings := c.readSettings(node, "servicegraph", append([]string{
		"latency_histogram_buckets", "exponential_histogram_max_size", "dimensions", "database_name_attributes",
		"virtual_node_peer_attributes", "virtual_node_extra_label",
	}, serviceGraphTuningKeys...)...)
	c.addNotef(node.Line, Differs, "an edge needs spans that end within 60 s of each other, whatever store.ttl is, and a consumer's link makes none")
	databaseKeys := c.readTexts(settings, "database_name_attributes")
	if len(databaseKeys) == 0 {
		databaseKeys = []string{"db.name", "db.namespace"}
	}
	database, entry := formatAttribute(false, databaseKeys...), ""
	// An empty list disables virtual nodes.
	if peerKeys := settings["virtual_node_peer_attributes"]; peerKeys == nil || peerKeys.Kind != yaml.SequenceNode || len(peerKeys.Content) > 0 {
		entry = " || (kind = server && span:parentID = nil)"
		c.addNotef(node.Line, NotConverted, "edges to virtual server nodes: a rule cannot tell that a client span has no child")
	}
	condition := fmt.Sprintf("%s && (kind = server || kind = consumer || (%s && %s != nil)) &&\n  (%[2]s || (%[4]s)%[5]s)",
		hasServiceName, isDatabase, database, hasCaller, entry)
	labels := []label{
		{"client", formatByEdgeType("resource.service.name", `coalesce(parent.resource.service.name, "user")`)},
		{"server", formatByEdgeType(database, "resource.service.name")},
		{"connection_type", formatByEdgeType(`"database"`, `coalesce(when(parent:kind = nil, "virtual_node"), when(kind = consumer, "messaging_system"))`)},
		{"failed", formatCall("coalesce", isFailed, "false")},
	}
	if c.readBoolean(settings["virtual_node_extra_label"]) {
		labels = append(labels, label{"virtual_node", `when(kind = server && parent:kind = nil, "client")`})
	}
	for _, dimension := range c.ReadOptionalList(settings, "dimensions") {
		key := c.readText(dimension)
		labels = c.appendLabel(labels, dimension.Line, "client_"+key, formatByEdgeType(formatAttribute(false, key), formatAttribute(true, key)))
		labels = c.appendLabel(labels, dimension.Line, "server_"+key, formatCall("when", "kind != client", formatAttribute(false, key)))
	}
	var bounds []time.Duration
	if maxSize := settings["exponential_histogram_max_size"]; c.readInteger(maxSize) > 0 {
		c.addNotef(maxSize.Line, Differs, exponentialNote)
	} else {
		bounds = c.readBuckets(settings, "latency_histogram_buckets")
	}
	const prefix = "traces_service_graph_request"
	clientDuration := fmt.Sprintf("coalesce(when(%s, duration), parent:duration, 0s)", isDatabase)
	c.addRule(node.Line, prefix, formatRecording(condition, "count_over_time()", labels), nil)
	c.addRule(node.Line, prefix+"_failed", formatRecording(condition+" &&\n  ("+isFailed+")", "count_over_time()", labels), nil)
	c.addRule(node.Line, prefix+"_server_seconds", formatRecording(condition, formatHistogram("duration", true, bounds), labels), nil)
	c.addRule(node.Line, prefix+"_client_seconds", formatRecording(condition, formatHistogram(clientDuration, true, bounds), labels), nil)
}

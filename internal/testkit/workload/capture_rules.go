package workload

import (
	"fmt"
)

// The rules of a fleet with a capture name the services and attributes of the OpenTelemetry Demo. About half of
// them apply a regular expression to a URL, a request ID or a session ID, whose values rarely repeat.

// demoServices holds the services' names, with their approximate shares of spans.
var demoServices = []condition{
	{"frontend-proxy", 0.4}, {"frontend", 0.32}, {"imageprovider", 0.06}, {"frontend-web", 0.06}, {"flagd", 0.05},
	{"productcatalogservice", 0.05}, {"recommendationservice", 0.035}, {"currencyservice", 0.02},
	{"loadgenerator", 0.003}, {"adservice", 0.001}, {"checkoutservice", 0.001},
}

var demoVocabulary = vocabulary{
	broadConditions: []condition{
		{`kind = server`, 0.5},
		{`span.http.url =~ ".*/api/(cart|checkout|recommendations).*"`, 0.1},
		{`status = error`, 0.06},
		{`span.http.target =~ "/api/[a-z]+[?].*sessionId=[0-9a-f-]{36}.*"`, 0.05},
		{`span.http.status_code >= 500`, 0.12},
		{`span."guid:x-request-id" =~ "[0-7].*"`, 0.1},
		{`span.rpc.system = "grpc" && span.rpc.grpc.status_code = 0`, 0.17},
		{`span.http.url !~ ".*[.](jpg|png|svg|js|css)([?].*)?"`, 0.25},
		{`kind = client && duration > 2ms`, 0.15},
		{`span.next.span_name =~ "(?i)(get|post) /api/.*"`, 0.05},
	},
	keepFilters: []string{`{ kind = server && duration > 20s }`, `{ span."guid:x-request-id" =~ "00[0-3].*" }`},
	scalarAggregates: []string{
		"count_over_time()", "rate()", "sum_over_time(span.http.response_content_length)", "avg_over_time(duration)",
		"count_over_time()", "max_over_time(duration)", "rate()", "min_over_time(duration)",
		"count_distinct_over_time(span.http.url)",
	},
	distributionAggregates: distributionAggregates[:4],
	groupings: []string{
		"", " by (name)", " by (span.http.method)", " by (resource.cloud.region)", " by (resource.service.name)",
		" by (span.http.method, span.http.status_code)", " by (resource.service.name, status)",
		" by (span.rpc.service, span.rpc.method)", " by (span.upstream_cluster, kind, resource.cloud.region)",
	},
	computedGroupings: []string{
		spanMetricsGrouping,
		` by (coalesce(span.http.response.status_code, span.http.status_code, span.rpc.grpc.status_code) as code)`,
		` by (replace(replace(span.http.target, "[?].*", ""), "/[0-9A-Z]{10}", "/{id}") as route)`,
		` by (replace(lower(span.http.url), "^[a-z]+://([^/:]+).*", "$1") as host, duration > 10ms as is_slow)`,
	},
	drawNarrowCondition:  (*ruleGenerator).drawNarrowDemoCondition,
	drawSingleService:    (*ruleGenerator).drawDemoService,
	drawMultipleServices: (*ruleGenerator).drawDemoDeployment,
}

func (generator *ruleGenerator) drawNarrowDemoCondition(serviceSelector) condition {
	source := &generator.source
	digits, milliseconds := source.drawIndex(256), 50+10*source.drawIndex(50)
	method := drawElement(source, []string{"GetProduct", "GetCart", "Convert", "ListRecommendations", "AddItem"})
	return drawElement(source, []condition{
		{fmt.Sprintf(`span.http.url =~ ".*[?&]sessionId=%02x.*"`, digits), 0.0003},
		{fmt.Sprintf(`span.http.target =~ "/api/(cart|recommendations)[?].*=[0-9a-f]{6}%02x-.*"`, digits), 0.0002},
		{fmt.Sprintf(`span."guid:x-request-id" =~ "[0-9a-f]{8}-%02x.*"`, digits), 0.0008},
		{fmt.Sprintf(`span.session.id =~ ".*%02x"`, digits), 0.0002},
		{fmt.Sprintf(`span.rpc.method = %q && duration > %dms`, method, milliseconds), 0.0003},
		{fmt.Sprintf(`span.http.method = "POST" && duration > %dms`, milliseconds), 0.001},
		{fmt.Sprintf(`span.net.peer.port = %d`, 32768+source.drawIndex(28000)), 0},
		{fmt.Sprintf(`span.http.status_code = %d`, 400+source.drawIndex(30)), 0},
	})
}

// drawDeployment returns a deployment's name and share of spans.
func (generator *ruleGenerator) drawDeployment() condition {
	shares := computeZipfShares(countDeployments(generator.config), generator.config.ZipfExponent)
	deployment := computeZipfRank(generator.source.drawFraction(), len(shares), 0.6)
	return condition{formatDeployment(deployment), shares[deployment]}
}

func (generator *ruleGenerator) drawDemoService() serviceSelector {
	deployment := generator.drawDeployment()
	service := demoServices[computeZipfRank(generator.source.drawFraction(), len(demoServices), 1)]
	return serviceSelector{condition: condition{
		fmt.Sprintf(`resource.service.name = "%s-%s" && `, deployment.text, service.text),
		deployment.share * service.share,
	}}
}

func (generator *ruleGenerator) drawDemoDeployment() serviceSelector {
	deployment := generator.drawDeployment()
	return serviceSelector{condition: drawElement(&generator.source, []condition{
		{`resource.service.namespace = "` + deployment.text + `" && `, deployment.share},
		{`resource.service.name =~ "` + deployment.text + `-front.*" && `, 0.78 * deployment.share},
		{`resource.k8s.pod.name =~ "` + deployment.text + `-[a-z-]+-[0-9a-f]{8}" && `, deployment.share},
	})}
}

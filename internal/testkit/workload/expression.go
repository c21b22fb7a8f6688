package workload

import (
	"fmt"
	"strings"
)

// serverShare is the approximate share of spans whose kind is server.
const serverShare = 0.3

// condition is a part of a filter, with the approximate share of spans that satisfy it.
type condition struct {
	text  string
	share float64
}

// broadConditions use every operator of the rule language.
var broadConditions = []condition{
	{`kind = server`, serverShare},
	{`status = error`, 0.008},
	{`kind = client`, 0.45},
	{`span.http.response.status_code >= 400`, 0.11 * serverShare},
	{`kind != internal && status != error`, 0.79},
	{`span.http.route =~ "/api/v[12]/.*"`, 0.5 * serverShare},
	{`span.db.system.name != nil`, 0.24},
	{`duration > 100ms`, 0.07},
	{`(span.http.request.method = "POST" || span.http.request.method = "PUT")`, 0.43 * serverShare},
	{`span.customer.tier = "enterprise"`, 0.18},
	{`kind = server && span.http.response.status_code < 500`, serverShare},
	{`kind = client && name !~ "SELECT .*"`, 0.21},
	{`span.app.cache.hit = true`, 0.25},
	{`kind = server && !(span.customer.tier = "free")`, 0.5 * serverShare},
	{`span.app.payload.size / 1024 >= 16`, 0.2},
	{`span.app.feature_flags = "one_click"`, 0.25},
	{`span.app.order.amount * 1.2 + 5 > 100`, 0.21},
	{`event.exception.type = "TimeoutException"`, 0.002},
	{`kind = server && duration <= 250ms`, 0.95 * serverShare},
	{`span.app.payload.size % 8 = 0`, 0.125},
	{`(kind = producer || link:spanID != nil)`, 0.06},
	{`(span.app.order.amount - 50) ^ 2 < 100`, 0.2},
	{`.rpc.system = "grpc" && span.http.route = nil`, 0.21},
	{`instrumentation:name =~ ".*(java|go)" && kind = internal`, 0.11},
}

// retryExpression matches a value with a line break in the second event of each error, and groups by that event and
// by an array. Its argument is a computed duration.
const retryExpression = `{ status = error && event.exception.message =~ "retry.*" } | ` +
	`histogram_over_time(duration + 1ms) by (event.exception.message, span.app.feature_flags)`

const spanMetricsGrouping = ` by (name as span_name, concat("STATUS_CODE_", upper(status)) as status_code)`

// keepFilters together keep less than 0.5% of traces.
var keepFilters = []string{
	`{ kind = server && duration > 5s }`,
	`{ resource.service.name = "` + formatServiceName(1) + `" && duration > 2s }`,
	`{ span.customer.id = "` + customerIDPrefix + `150" }`,
	`{ resource.service.name = "` + formatServiceName(5) + `" && span.http.response.status_code = 404 && span.customer.tier = "trial" }`,
}

var (
	scalarAggregates = []string{
		"count_over_time()", "rate()", "sum_over_time(span.app.payload.size)", "avg_over_time(duration)",
		"count_over_time()", "max_over_time(duration)", "rate()", "sum_over_time(span.app.order.amount)",
		"min_over_time(span.app.order.amount)", "count_distinct_over_time(span.customer.id)",
		"avg_over_time(span.app.order.amount)",
	}
	distributionAggregates = []string{
		"quantile_over_time(duration, 0.5, 0.9, 0.99)", "histogram_over_time(duration)",
		"histogram_over_time(duration, 1ms, 5ms, 25ms, 100ms, 500ms, 2s)", "quantile_over_time(duration, 0.99)",
		"quantile_over_time(span.app.payload.size, 0.5, 0.999)",
	}
	groupings = []string{
		"", " by (name)", " by (span.http.route)", " by (resource.cloud.region)", " by (span.customer.tier)",
		" by (span.http.route, span.http.response.status_code)", " by (resource.service.name)",
		" by (resource.service.name, status)", " by (resource.service.version, resource.cloud.availability_zone)",
		" by (span.http.request.method, kind, resource.cloud.region)",
	}
	// computedGroupings use every function of a value.
	computedGroupings = []string{
		spanMetricsGrouping,
		` by (coalesce(span.http.route, span.rpc.method, span.db.collection.name, "other") as operation)`,
		` by (replace(span.customer.id, "[0-9]+([0-9])$", "*$1") as shard, lower(span.http.request.method) as method)`,
		` by (duration > 100ms as is_slow, span.http.response.status_code / 100 as code_class)`,
		` by (event:name = "exception" as has_exception, replace(event.exception.type, "Exception$", "") as cause)`,
	}
)

// serviceSelector is the resource condition of a rule. Its text is empty or ends with "&& ".
type serviceSelector struct {
	condition
	service int // One of the selected services.
	// operationShare is the approximate share of the selected spans that have one given operation index.
	operationShare float64
}

// vocabulary holds the parts of rules that depend on the spans' attributes.
type vocabulary struct {
	broadConditions                                                  []condition
	keepFilters, scalarAggregates, distributionAggregates, groupings []string
	computedGroupings                                                []string

	drawNarrowCondition                     func(*ruleGenerator, serviceSelector) condition
	drawSingleService, drawMultipleServices func(*ruleGenerator) serviceSelector
}

var modelVocabulary = vocabulary{
	broadConditions: broadConditions, keepFilters: keepFilters, groupings: groupings, computedGroupings: computedGroupings,
	scalarAggregates: scalarAggregates, distributionAggregates: distributionAggregates,
	drawNarrowCondition:  (*ruleGenerator).drawNarrowCondition,
	drawSingleService:    (*ruleGenerator).drawSingleService,
	drawMultipleServices: (*ruleGenerator).drawMultipleServices,
}

type ruleGenerator struct {
	vocabulary    *vocabulary
	config        *Config
	source        random
	serviceShares []float64
	rules         []Rule
	// expectedMatches is the estimated mean number of the rules so far that match a span.
	expectedMatches float64
	// Conditions and aggregates are used in rotation, so that small rule sets cover all of them.
	broadCount, scalarCount, distributionCount, computedCount int
}

func (generator *ruleGenerator) addRule(name, expression string, share float64) {
	teamIndex := len(generator.rules) % generator.config.Teams
	generator.rules = append(generator.rules, Rule{Name: name, Expression: expression, TeamIndex: teamIndex})
	generator.expectedMatches += share
}

// addRules adds ruleCount recording rules that raise expectedMatches evenly to targetMatches. A rule gets a
// broad condition while the estimate is behind, and otherwise a narrow one. A larger rule set therefore has
// more narrow rules, and the same number of matches per span.
func (generator *ruleGenerator) addRules(
	ruleCount int, targetMatches float64, drawSelector func(*ruleGenerator) serviceSelector,
) {
	initialMatches := generator.expectedMatches
	for index := range ruleCount {
		selector := drawSelector(generator)
		spanCondition := generator.vocabulary.drawNarrowCondition(generator, selector)
		if generator.expectedMatches < initialMatches+(targetMatches-initialMatches)*float64(index+1)/float64(ruleCount) {
			spanCondition = takeNext(generator.vocabulary.broadConditions, &generator.broadCount)
		}
		var aggregate string
		if computeEvenFraction(len(generator.rules), 2) < generator.config.DistributionShare {
			aggregate = takeNext(generator.vocabulary.distributionAggregates, &generator.distributionCount)
		} else {
			aggregate = takeNext(generator.vocabulary.scalarAggregates, &generator.scalarCount)
		}
		function, _, _ := strings.Cut(aggregate, "(")
		grouping := drawElement(&generator.source, generator.vocabulary.groupings)
		if computeEvenFraction(len(generator.rules), 3) < generator.config.ComputedLabelShare {
			grouping = takeNext(generator.vocabulary.computedGroupings, &generator.computedCount)
		}
		generator.addRule(
			fmt.Sprintf("rule_%04d:%s", len(generator.rules), strings.TrimSuffix(function, "_over_time")),
			fmt.Sprintf("{ %s%s } | %s%s", selector.text, spanCondition.text, aggregate, grouping),
			selector.share*spanCondition.share)
	}
}

func takeNext[Element any](elements []Element, usedCount *int) Element {
	element := elements[*usedCount%len(elements)]
	*usedCount++
	return element
}

// drawNarrowCondition returns a condition on one route, table, RPC method or customer.
func (generator *ruleGenerator) drawNarrowCondition(selector serviceSelector) condition {
	source := &generator.source
	operationIndex := findOperationIndex(selector.service, source.drawIndex(generator.config.Routes))
	route, table := formatRoute(operationIndex), formatTable(operationIndex)
	return drawElement(source, []condition{
		{fmt.Sprintf(`span.http.route = %q`, route), serverShare * selector.operationShare},
		{fmt.Sprintf(`span.http.route = %q && duration > %dms`, route, 50+10*source.drawIndex(20)), 0.03 * selector.operationShare},
		{fmt.Sprintf(`span.db.collection.name = %q`, table), 0.24 * selector.operationShare},
		{fmt.Sprintf(`kind = client && span.rpc.method = "get_%s"`, table), 0.21 * selector.operationShare},
		{fmt.Sprintf(`span.customer.id = "%s%d"`, customerIDPrefix, source.drawIndex(generator.config.Customers)), 1 / float64(generator.config.Customers)},
	})
}

// drawSingleService favors large services, which have more rules, but less than in proportion to their spans.
func (generator *ruleGenerator) drawSingleService() serviceSelector {
	service := computeZipfRank(generator.source.drawFraction(), generator.config.Services, 0.6)
	return serviceSelector{
		condition:      condition{fmt.Sprintf(`resource.service.name = %q && `, formatServiceName(service)), generator.serviceShares[service]},
		service:        service,
		operationShare: 1 / float64(generator.config.Routes),
	}
}

// drawMultipleServices selects a namespace, by its attribute or by a regular expression, or a list of services.
func (generator *ruleGenerator) drawMultipleServices() serviceSelector {
	selector := generator.selectAllServices()
	var namespaceShare, listShare float64
	for service := selector.service % len(namespaces); service < generator.config.Services; service += len(namespaces) {
		namespaceShare += generator.serviceShares[service]
	}
	var names []string
	for offset := range min(3, generator.config.Services) {
		service := (selector.service + offset) % generator.config.Services
		names = append(names, formatServiceName(service))
		listShare += generator.serviceShares[service]
	}
	namespace := getNamespace(selector.service)
	selector.condition = drawElement(&generator.source, []condition{
		{`resource.service.namespace = "` + namespace + `" && `, namespaceShare},
		{`resource.k8s.namespace.name = "` + namespace + `" && `, namespaceShare},
		{`resource.service.name =~ "` + namespace + `-.*" && `, namespaceShare},
		{`resource.service.name =~ "` + strings.Join(names, "|") + `" && `, listShare},
		{`(resource.service.name = "` + strings.Join(names, `" || resource.service.name = "`) + `") && `, listShare},
	})
	return selector
}

func (generator *ruleGenerator) selectAllServices() serviceSelector {
	return serviceSelector{
		condition:      condition{share: 1},
		service:        generator.source.drawIndex(generator.config.Services),
		operationShare: 1.0 / operationCount,
	}
}

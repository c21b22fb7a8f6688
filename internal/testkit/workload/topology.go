package workload

import (
	"fmt"
	"math"
	"sort"
)

const maxHostCount = 1_000_000

var (
	namespaces = []string{
		"checkout", "catalog", "search", "payment", "identity", "shipping", "pricing", "inventory", "cart", "review",
		"billing", "fraud", "ledger", "media", "notification", "order", "partner", "profile", "promotion", "quote",
		"ranking", "refund", "report", "routing", "session", "subscription", "support", "tax", "wallet", "warehouse",
	}
	components = []string{
		"api", "gateway", "worker", "store", "cache", "indexer", "scheduler", "importer", "exporter", "validator",
		"admin", "stream", "batch", "proxy", "resolver", "planner", "auditor", "renderer", "sync", "webhook",
	}
	regions   = []string{"us-east-1", "us-west-2", "eu-west-1", "ap-south-1"}
	languages = []string{"go", "java", "python", "nodejs"}
)

func getNamespace(service int) string {
	return namespaces[service%len(namespaces)]
}

// formatServiceName returns a unique name that starts with the service's namespace and a hyphen.
func formatServiceName(service int) string {
	component := service / len(namespaces)
	name := getNamespace(service) + "-" + components[component%len(components)]
	if generation := component / len(components); generation > 0 {
		return fmt.Sprintf("%s-%d", name, generation)
	}
	return name
}

// computeServiceShares returns each service's share of all spans.
func computeServiceShares(config *Config) []float64 {
	shares := computeZipfShares(config.Services, config.ZipfExponent)
	if config.TopServiceShare > 0 && len(shares) > 1 {
		scale := (1 - config.TopServiceShare) / (1 - shares[0])
		for service := range shares {
			shares[service] *= scale
		}
		shares[0] = config.TopServiceShare
	}
	return shares
}

// instance is one service on one host: an OTLP resource.
type instance struct {
	service, host    int
	endPosition      float64 // See topology.
	clockOffsetNanos int64
	resource, scope  []byte // Encoded fields of ResourceSpans and ScopeSpans.
}

// topology assigns services to hosts. Host h covers [h, h+1) of a line, and the services cover the
// same line in proportion to their shares. Each overlap is an instance, so a large service has many
// hosts, small services share one, and every service has its share of spans at any rate.
type topology struct {
	hostCount int
	// hostStride is coprime to hostCount. Stepping by it visits every host once per cycle, and spreads
	// consecutive batches over large and small services.
	hostStride int
	instances  []instance // In ascending order of endPosition.

	// serviceShares and serviceStarts give each service's share of spans, and its first position on the line.
	serviceShares, serviceStarts []float64
	encodeResource               resourceEncoder
}

// resourceEncoder returns the resource field of a service's instance on host.
type resourceEncoder func(config *Config, service, host int) []byte

func buildTopology(config *Config, serviceShares []float64, encodeResource resourceEncoder) topology {
	result := topology{
		hostCount: max(1, config.Rate/config.HostRate), serviceShares: serviceShares, encodeResource: encodeResource,
	}
	result.hostStride = max(1, int(float64(result.hostCount)/math.Phi))
	for computeGCD(result.hostStride, result.hostCount) != 1 {
		result.hostStride++
	}
	var position float64
	for service, share := range serviceShares {
		result.serviceStarts = append(result.serviceStarts, position)
		endPosition := position + share*float64(result.hostCount)
		scope := encodeScope(service)
		for host := int(position); float64(host) < endPosition && host < result.hostCount; host++ {
			result.instances = append(result.instances, instance{
				service:          service,
				host:             host,
				endPosition:      min(endPosition, float64(host+1)),
				clockOffsetNanos: computeClockOffset(config, host),
				resource:         encodeResource(config, service, host),
				scope:            scope,
			})
		}
		position = endPosition
	}
	return result
}

// findHost returns the host that sends the SDK batch with the given sequence number.
func (hosts *topology) findHost(batchSequence int) int {
	return batchSequence % hosts.hostCount * hosts.hostStride % hosts.hostCount
}

// drawInstance returns one of the host's instances, in proportion to their shares of spans.
func (hosts *topology) drawInstance(source *random, host int) *instance {
	return hosts.findInstance(float64(host) + source.drawFraction())
}

// drawServiceInstance returns one of the service's instances, in proportion to their shares of spans.
func (hosts *topology) drawServiceInstance(source *random, service int) *instance {
	length := hosts.serviceShares[service] * float64(hosts.hostCount)
	const margin = 1e-6 // Rounding must not reach the next service.
	return hosts.findInstance(hosts.serviceStarts[service] + length*(1-margin)*source.drawFraction())
}

func (hosts *topology) findInstance(position float64) *instance {
	return &hosts.instances[sort.Search(len(hosts.instances)-1, func(index int) bool {
		return hosts.instances[index].endPosition > position
	})]
}

func computeGCD(first, second int) int {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}

func computeClockOffset(config *Config, host int) int64 {
	if computeEvenFraction(host, 7) >= config.SkewedClockShare {
		return 0
	}
	return int64((2*computeEvenFraction(host, 11) - 1) * float64(config.ClockSkew))
}

func encodeScope(service int) []byte {
	scope := appendBytesField(nil, fieldScopeName, "io.opentelemetry.instrumentation."+languages[service%len(languages)])
	scope = appendBytesField(scope, fieldScopeVersion, fmt.Sprintf("2.%d.0", service%7))
	return appendBytesField(nil, fieldScope, scope)
}

func encodeResource(config *Config, service, host int) []byte {
	source := deriveRandom(config.Seed, uint64(service), uint64(host))
	name, region := formatServiceName(service), regions[host%len(regions)]
	attributes := [][2]string{
		{"service.name", name},
		{"service.namespace", getNamespace(service)},
		{"cloud.region", region},
		{"service.version", fmt.Sprintf("1.%d.%d", service%40, source.drawIndex(2))},
		{"cloud.availability_zone", region + drawElement(&source, []string{"a", "b", "c"})},
		{"host.name", fmt.Sprintf("host-%05d.%s.example", host, region)},
		{"service.instance.id", fmt.Sprintf("%016x", source.drawUint64())},
		{"deployment.environment.name", "production"},
		{"k8s.cluster.name", "production-" + region},
		{"k8s.namespace.name", getNamespace(service)},
		{"k8s.deployment.name", name},
		{"k8s.pod.name", fmt.Sprintf("%s-%08x", name, source.drawUint64()>>32)},
		{"telemetry.sdk.name", "opentelemetry"},
		{"telemetry.sdk.language", languages[service%len(languages)]},
		{"telemetry.sdk.version", fmt.Sprintf("1.%d.0", 40+service%7)},
	}
	for len(attributes) < config.ResourceAttributes {
		attributes = append(attributes, [2]string{fmt.Sprintf("k8s.pod.label.key%d", len(attributes)), drawElement(&source, entities)})
	}
	var resource []byte
	for _, attribute := range attributes[:config.ResourceAttributes] {
		resource = appendAttribute(resource, fieldResourceAttributes, attribute[0], encodeValue(attribute[1]))
	}
	return appendBytesField(nil, fieldResource, resource)
}

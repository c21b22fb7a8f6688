package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
)

var uuidPattern = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// hostAttributeKeys are the resource attributes that each instance of a captured service gets anew.
var hostAttributeKeys = [...]string{
	"service.name", "service.namespace", "cloud.region", "host.name", "service.instance.id", "k8s.pod.name",
}

// capture holds the spans of Config.Capture. The fleet runs several deployments of the captured application, and
// service number deployment*len(services)+i is services[i] in one of them.
type capture struct {
	services []capturedService
	scopes   []string       // Encoded ScopeSpans messages without spans.
	spans    []capturedSpan // The spans of a trace are adjacent.
}

type capturedService struct {
	name       string
	attributes []byte // The encoded attributes of its first resource, without hostAttributeKeys.
	spanCount  int
}

type capturedSpan struct {
	// Hashes of the captured IDs. parentKey is 0 on a root.
	traceKey, spanKey, parentKey uint64
	startUnixNanos, endUnixNanos int64
	service, scope               int
	isError                      bool
	// head and tail are the encoded fields before and after the times, without the IDs.
	head, tail []byte
	uuidRanges [][]int // Within tail.
}

func countDeployments(config *Config) int { return max(1, config.Services/len(demoServices)) }

func formatDeployment(deployment int) string { return fmt.Sprint("shop", deployment) }

func readCapture(path string) (*capture, error) {
	var loaded capture
	err := otlpfile.ReadFile(path, func(request []byte) error {
		var decoded tracepb.TracesData
		err := proto.Unmarshal(request, &decoded)
		for _, resourceSpans := range decoded.GetResourceSpans() {
			err = errors.Join(err, loaded.addResourceSpans(resourceSpans))
		}
		return err
	})
	if err == nil && len(loaded.spans) == 0 {
		err = fmt.Errorf("%s has no span", path)
	}
	// The order of the hashes spreads any burst of errors over the whole capture.
	slices.SortStableFunc(loaded.spans, func(left, right capturedSpan) int {
		return cmp.Compare(left.traceKey, right.traceKey)
	})
	return &loaded, err
}

func (loaded *capture) addResourceSpans(resourceSpans *tracepb.ResourceSpans) error {
	service, err := loaded.addService(resourceSpans.GetResource().GetAttributes())
	for _, scopeSpans := range resourceSpans.GetScopeSpans() {
		scope, scopeErr := proto.Marshal(
			&tracepb.ScopeSpans{Scope: scopeSpans.GetScope(), SchemaUrl: scopeSpans.GetSchemaUrl()})
		if !slices.Contains(loaded.scopes, string(scope)) {
			loaded.scopes = append(loaded.scopes, string(scope))
		}
		scopeIndex := slices.Index(loaded.scopes, string(scope))
		for _, span := range scopeSpans.GetSpans() {
			err = errors.Join(err, scopeErr, loaded.addSpan(span, service, scopeIndex))
		}
	}
	return err
}

// addService returns the index of the service that attributes name.
func (loaded *capture) addService(attributes []*commonpb.KeyValue) (int, error) {
	var name string
	var resource resourcepb.Resource
	for _, attribute := range attributes {
		if attribute.GetKey() == "service.name" {
			name = attribute.GetValue().GetStringValue()
		} else if !slices.Contains(hostAttributeKeys[:], attribute.GetKey()) {
			resource.Attributes = append(resource.Attributes, attribute)
		}
	}
	index := slices.IndexFunc(loaded.services, func(service capturedService) bool { return service.name == name })
	if index >= 0 {
		return index, nil
	}
	encoded, err := proto.Marshal(&resource)
	loaded.services = append(loaded.services, capturedService{name: name, attributes: encoded})
	return len(loaded.services) - 1, err
}

// addSpan modifies span.
func (loaded *capture) addSpan(span *tracepb.Span, service, scope int) error {
	added := capturedSpan{
		traceKey: xxh3.Hash(span.GetTraceId()), spanKey: xxh3.Hash(span.GetSpanId()), service: service, scope: scope,
		startUnixNanos: int64(span.GetStartTimeUnixNano()), endUnixNanos: int64(span.GetEndTimeUnixNano()),
		isError: span.GetStatus().GetCode() == statusCodeError,
	}
	if len(bytes.Trim(span.GetParentSpanId(), "\x00")) > 0 {
		added.parentKey = xxh3.Hash(span.GetParentSpanId())
	}
	head, headErr := proto.Marshal(&tracepb.Span{Name: span.GetName(), Kind: span.GetKind()})
	span.TraceId, span.SpanId, span.ParentSpanId = nil, nil, nil
	span.Name, span.Kind, span.StartTimeUnixNano, span.EndTimeUnixNano = "", 0, 0, 0
	tail, tailErr := proto.Marshal(span)
	added.head, added.tail = head, tail
	const hyphensPerUUID = 4
	if bytes.Count(tail, []byte("-")) >= hyphensPerUUID {
		added.uuidRanges = uuidPattern.FindAllIndex(tail, -1)
	}
	loaded.spans = append(loaded.spans, added)
	loaded.services[service].spanCount++
	return errors.Join(headErr, tailErr)
}

// computeServiceShares gives the deployments a Zipf distribution, and keeps the captured shares within each.
func (loaded *capture) computeServiceShares(config *Config) (shares []float64) {
	for _, deploymentShare := range computeZipfShares(countDeployments(config), config.ZipfExponent) {
		for _, service := range loaded.services {
			shares = append(shares, deploymentShare*float64(service.spanCount)/float64(len(loaded.spans)))
		}
	}
	return shares
}

func (loaded *capture) encodeResource(config *Config, service, host int) []byte {
	source := deriveRandom(config.Seed, uint64(service), uint64(host))
	captured := loaded.services[service%len(loaded.services)]
	deployment := formatDeployment(service / len(loaded.services))
	name, region := deployment+"-"+captured.name, regions[host%len(regions)]
	var resource []byte
	for index, value := range [len(hostAttributeKeys)]string{
		name, deployment, region, fmt.Sprintf("host-%05d.%s.example", host, region),
		fmt.Sprintf("%016x", source.drawUint64()), fmt.Sprintf("%s-%08x", name, source.drawUint64()>>32),
	} {
		resource = appendAttribute(resource, fieldResourceAttributes, hostAttributeKeys[index], encodeValue(value))
	}
	return appendBytesField(nil, fieldResource, append(resource, captured.attributes...))
}

package workload

import (
	"fmt"
	"iter"
	"strconv"
	"sync"
	"time"
)

// This file lets a checker read a planned block without encoding it.

// SpanView is one span of a planned Block. It is valid until the next call of Block.Plan.
type SpanView struct {
	block *Block
	span  *plannedSpan
	owner *instance
}

// IterateSpans yields the spans of the whole request with index requestIndex, each with its index in that request.
func (block *Block) IterateSpans(requestIndex int) iter.Seq2[int, SpanView] {
	return func(yield func(int, SpanView) bool) {
		batches := block.getBatches(requestIndex)
		for _, current := range batches {
			for index := current.startIndex; index < current.endIndex; index++ {
				if !yield(index-batches[0].startIndex, SpanView{block, &block.spans[index], current.owner}) {
					return
				}
			}
		}
	}
}

// GetTraceKey returns the first 8 bytes of the trace ID.
func (view SpanView) GetTraceKey() uint64 { return view.span.traceID[0] }

// FormatTraceID returns the trace ID in hexadecimal.
func (view SpanView) FormatTraceID() string {
	return fmt.Sprintf("%016x%016x", view.span.traceID[0], view.span.traceID[1])
}

// GetEndSecond returns the Unix time of the span's end, by its host's clock.
func (view SpanView) GetEndSecond() int64 {
	return (view.span.endUnixNanos + view.owner.clockOffsetNanos) / int64(time.Second)
}

// GetServiceIndex returns an index into the result of Fleet.ListServices.
func (view SpanView) GetServiceIndex() int { return view.owner.service }

// IsError reports whether the span's status is error.
func (view SpanView) IsError() bool { return view.span.isError }

// Bit widths of the fields of a GroupKey. Config.CheckRanges bounds the values.
const (
	serviceBits = 17
	nameBits    = 13
)

// GroupKey identifies a group of the rule HighCardinalityRuleName, in any Fleet. It is below 2^60.
type GroupKey uint64

// GroupLabels is the label text of a group of the rule HighCardinalityRuleName.
type GroupLabels struct{ Customer, Service, Name string }

// MakeGroupLabels converts the group of a result.
func MakeGroupLabels(group map[string]string) GroupLabels {
	return GroupLabels{group["span.customer.id"], group["resource.service.name"], group["name"]}
}

// spanNameTable numbers the distinct span names. Several operations may have one name.
type spanNameTable struct {
	names   []string
	indexes [operationCount][categoryCount]uint16
}

var getSpanNames = sync.OnceValue(func() *spanNameTable {
	var table spanNameTable
	indexByName := map[string]uint16{}
	for operationIndex, operations := range getOperations() {
		for spanCategory, current := range operations {
			if _, isPresent := indexByName[current.name]; !isPresent {
				indexByName[current.name], table.names = uint16(len(table.names)), append(table.names, current.name)
			}
			table.indexes[operationIndex][spanCategory] = indexByName[current.name]
		}
	}
	return &table
})

// ComputeGroupKey returns the span's group in the rule HighCardinalityRuleName.
func (view SpanView) ComputeGroupKey() GroupKey {
	source := random(view.span.spanID)
	nameIndex := getSpanNames().indexes[view.block.fleet.encoder.drawOperationIndex(&source, view.owner)][view.span.category]
	return (GroupKey(view.span.customer)<<serviceBits|GroupKey(view.owner.service))<<nameBits | GroupKey(nameIndex)
}

// FormatLabels returns the labels of the group.
func (key GroupKey) FormatLabels() GroupLabels {
	return GroupLabels{
		Customer: customerIDPrefix + strconv.FormatUint(uint64(key>>(serviceBits+nameBits)), 10),
		Service:  formatServiceName(int(key >> nameBits % (1 << serviceBits))),
		Name:     getSpanNames().names[key%(1<<nameBits)],
	}
}

// Service describes one service of a Fleet.
type Service struct {
	SpanShare float64
	// Request is an OTLP request with the resource of one instance, and no span. The resource conditions
	// of generated rules have the same value for all instances of a service.
	Request []byte
}

// ListServices returns the services in descending order of popularity.
func (fleet *Fleet) ListServices() []Service {
	var services []Service
	for index, share := range fleet.hosts.serviceShares {
		resource := fleet.hosts.encodeResource(&fleet.config, index, 0)
		services = append(services, Service{share, appendBytesField(nil, fieldResourceSpans, resource)})
	}
	return services
}

// CountSpans returns the number of unique spans in all blocks.
func (fleet *Fleet) CountSpans() int64 {
	return int64(fleet.CountBlocks()) * int64(fleet.spansPerBlock)
}

// ComputeBlockStart returns the inclusive lower bound of the end times of a block's spans, by the true clock.
func (fleet *Fleet) ComputeBlockStart(blockIndex int) time.Time {
	return fleet.start.Add(fleet.computeBlockOffset(blockIndex))
}

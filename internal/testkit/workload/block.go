package workload

import (
	"slices"
	"time"
)

// duplicateDelay is the time between a request and the planned second copy of its spans.
const duplicateDelay = time.Second

// Part selects spans of a planned request. Re-batching sends the two halves as separate requests.
type Part uint8

// Parts of a request.
const (
	PartAll Part = iota
	PartEven
	PartOdd
)

// ContainsSpan reports whether part has the span with the given index in the whole request.
func (part Part) ContainsSpan(spanIndex int) bool {
	return part == PartAll || (spanIndex%2 == 1) == (part == PartOdd)
}

// RequestID identifies the bytes of a request within a Fleet.
type RequestID struct {
	BlockIndex   int  `json:"block"`
	RequestIndex int  `json:"request"`
	Part         Part `json:"part"`
}

// Request describes one OTLP export request. Block.AppendRequest encodes it.
type Request struct {
	ID        RequestID
	DueTime   time.Time
	SpanCount int
	// Host is the index of the sending host. A host sends all its first attempts to one collector.
	Host int
	// IsDuplicate marks a second copy of spans, which is for a collector other than the host's.
	IsDuplicate      bool
	GRPC, Gzip, JSON bool
}

// Rebatch returns requests with the same spans in other batches: the two halves of a whole request,
// or the request itself if it is a half already or has only one span.
func (request Request) Rebatch() []Request {
	if request.ID.Part != PartAll || request.SpanCount < 2 {
		return []Request{request}
	}
	even, odd := request, request
	even.ID.Part, even.SpanCount = PartEven, (request.SpanCount+1)/2
	odd.ID.Part, odd.SpanCount = PartOdd, request.SpanCount/2
	return []Request{even, odd}
}

// batch is the spans of one instance in one request: Block.spans[startIndex:endIndex].
type batch struct {
	owner                *instance
	startIndex, endIndex int
	nextIndex            int // The first span that is not planned yet.
}

// Block is a reusable buffer that holds the plan of one block: a set of traces and the requests that
// carry their spans. It is not safe for concurrent use.
type Block struct {
	// Requests is in ascending order of DueTime, and is valid until the next call of Plan.
	Requests []Request

	fleet   *Fleet
	index   int
	source  random
	batches []batch
	spans   []plannedSpan
	// batchStarts holds the index of each request's first batch, and then the number of batches.
	batchStarts []int

	openBatches  []uint32 // Indexes of the batches that may have unplanned spans.
	traceMembers []traceMember
	spanBuffer   []byte
	scopeBuffer  []byte
	batchBuffer  []byte
}

// NewBlock returns an empty Block. Call Plan to fill it.
func (fleet *Fleet) NewBlock() *Block {
	return &Block{fleet: fleet, spans: make([]plannedSpan, fleet.spansPerBlock)}
}

// Contains reports whether id names a request of the fleet.
func (fleet *Fleet) Contains(id RequestID) bool {
	return id.BlockIndex >= 0 && id.BlockIndex < fleet.CountBlocks() &&
		id.RequestIndex >= 0 && id.RequestIndex < fleet.requestsPerBlock && id.Part <= PartOdd
}

// Plan replaces the contents of block with the fleet's block number blockIndex.
func (block *Block) Plan(blockIndex int) {
	fleet := block.fleet
	block.index = blockIndex
	// The start time changes only IDs, times and attribute values, so that all runs of a seed have the same traces.
	block.source = deriveRandom(fleet.config.Seed, uint64(blockIndex))
	block.Requests, block.batches, block.openBatches = block.Requests[:0], block.batches[:0], block.openBatches[:0]
	block.batchStarts = append(block.batchStarts[:0], 0)
	if fleet.capture != nil {
		block.planCapturedSpans()
	}

	// Each boundary between requests moves by up to 40% of the mean size, which leaves no request empty.
	maxShift := fleet.config.BatchSpans * 2 / 5
	startIndex := 0
	for requestIndex := range fleet.requestsPerBlock {
		endIndex := (requestIndex + 1) * fleet.config.BatchSpans
		if endIndex < fleet.spansPerBlock {
			endIndex += block.source.drawIndex(2*maxShift+1) - maxShift
		}
		block.planRequest(requestIndex, startIndex, endIndex-startIndex)
		startIndex = endIndex
	}
	if fleet.capture == nil {
		block.planTraces()
	}
	if fleet.config.ErrorDelay > 0 {
		block.delayErrorRequests()
	}
	slices.SortStableFunc(block.Requests, func(first, second Request) int { return first.DueTime.Compare(second.DueTime) })
}

// delayErrorRequests adds Config.ErrorDelay to the due time of each request with an error span.
func (block *Block) delayErrorRequests() {
	for index := range block.Requests {
		request := &block.Requests[index]
		for _, span := range block.IterateSpans(request.ID.RequestIndex) {
			if span.IsError() {
				request.DueTime = request.DueTime.Add(block.fleet.config.ErrorDelay)
				break
			}
		}
	}
}

// planBatches adds the batches of one request, and returns the host that sends it.
func (block *Block) planBatches(requestSequence, startIndex, spanCount int) (host int) {
	fleet := block.fleet
	if fleet.capture != nil {
		return block.planCapturedBatches(startIndex, startIndex+spanCount)
	}
	batchSequence := requestSequence * fleet.batchesPerRequest
	for offset := range fleet.batchesPerRequest {
		batchStart := startIndex + spanCount*offset/fleet.batchesPerRequest
		block.openBatches = append(block.openBatches, uint32(len(block.batches)))
		block.batches = append(block.batches, batch{
			owner:      fleet.hosts.drawInstance(&block.source, fleet.hosts.findHost(batchSequence+offset)),
			startIndex: batchStart,
			nextIndex:  batchStart,
			endIndex:   startIndex + spanCount*(offset+1)/fleet.batchesPerRequest,
		})
	}
	return fleet.hosts.findHost(requestSequence)
}

func (block *Block) planRequest(requestIndex, startIndex, spanCount int) {
	fleet, config := block.fleet, &block.fleet.config
	requestSequence := block.index*fleet.requestsPerBlock + requestIndex
	host := block.planBatches(requestSequence, startIndex, spanCount)
	block.batchStarts = append(block.batchStarts, len(block.batches))
	isJSON := computeEvenFraction(host, 5) < config.JSONShare
	request := Request{
		ID:        RequestID{BlockIndex: block.index, RequestIndex: requestIndex},
		DueTime:   fleet.ComputeFirstDueTime(block.index).Add(time.Duration(block.source.drawIndex(int(fleet.exportPeriod)))),
		SpanCount: spanCount,
		Host:      host,
		GRPC:      !isJSON && computeEvenFraction(host, 2) < config.GRPCShare,
		Gzip:      computeEvenFraction(host, 3) < config.GzipShare,
		JSON:      isJSON,
	}
	block.Requests = append(block.Requests, request)
	if computeEvenFraction(requestSequence, 13) < config.DuplicateShare {
		request.IsDuplicate, request.DueTime = true, request.DueTime.Add(duplicateDelay)
		block.Requests = append(block.Requests, request.Rebatch()...)
	}
}

// AppendRequest appends the ExportTraceServiceRequest named by id, which must belong to the planned block.
func (block *Block) AppendRequest(buffer []byte, id RequestID) []byte {
	return block.AppendSelectedSpans(buffer, id.RequestIndex, func(index int, _ SpanView) bool { return id.Part.ContainsSpan(index) })
}

func (block *Block) getBatches(requestIndex int) []batch {
	return block.batches[block.batchStarts[requestIndex]:block.batchStarts[requestIndex+1]]
}

// AppendSelectedSpans appends a request with those elements of IterateSpans(requestIndex) that satisfy isSelected.
func (block *Block) AppendSelectedSpans(buffer []byte, requestIndex int, isSelected func(int, SpanView) bool) []byte {
	batches := block.getBatches(requestIndex)
	for _, current := range batches {
		// earlierScopes holds the finished ScopeSpans fields, and scopeSpans the body of the current one.
		earlierScopes, scopeSpans := block.batchBuffer[:0], block.scopeBuffer[:0]
		var previous *plannedSpan
		for index := current.startIndex; index < current.endIndex; index++ {
			span := &block.spans[index]
			switch {
			case !isSelected(index-batches[0].startIndex, SpanView{block, span, current.owner}):
				continue
			case previous == nil:
				scopeSpans = block.appendScope(scopeSpans, span, current.owner)
			case span.captured != nil && span.captured.scope != previous.captured.scope:
				earlierScopes = appendBytesField(earlierScopes, fieldScopeSpans, scopeSpans)
				scopeSpans = block.appendScope(scopeSpans[:0], span, current.owner)
			}
			block.spanBuffer = block.fleet.encoder.appendSpan(block.spanBuffer[:0], span, current.owner)
			scopeSpans, previous = appendBytesField(scopeSpans, fieldSpans, block.spanBuffer), span
		}
		block.batchBuffer, block.scopeBuffer = earlierScopes, scopeSpans
		if previous != nil {
			length := len(current.owner.resource) + len(earlierScopes) + computeFieldSize(len(scopeSpans))
			buffer = appendHeader(slices.Grow(buffer, computeFieldSize(length)), fieldResourceSpans, length)
			buffer = append(append(buffer, current.owner.resource...), earlierScopes...)
			buffer = appendBytesField(buffer, fieldScopeSpans, scopeSpans)
		}
	}
	return buffer
}

func (block *Block) appendScope(buffer []byte, span *plannedSpan, owner *instance) []byte {
	if span.captured != nil {
		return append(buffer, block.fleet.capture.scopes[span.captured.scope]...)
	}
	return append(buffer, owner.scope...)
}

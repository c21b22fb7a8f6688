package otlp

// These limits bound the memory that a request needs beyond its own bytes. docs/reference/limits.md lists them.
const (
	// MaxSpanChildCount limits the attributes, events and links of one span together. A child of
	// 2 bytes takes a view of 24 bytes in every Scanner that reads it.
	MaxSpanChildCount = 100_000
	// MaxUndersizedSpanCount limits the spans of a request that are too short to hold both IDs. A
	// span of 2 bytes takes a digest of 48 bytes in memory, and of 9 bytes on disk.
	MaxUndersizedSpanCount = 10_000
	// MaxUntimedEventCount limits the events of a request that have no time. An event of 2 bytes takes up
	// to 10 more for its offset from the span's start. In an event with a time, the offset replaces 9 bytes.
	MaxUntimedEventCount = 1_000_000
	// MaxInvalidValueCount limits the values of a JSON request that have no protobuf form. One of 2 bytes takes 6.
	MaxInvalidValueCount = 1_000_000
	// MaxHeaderBytes limits a resource or a scope, with its schema URL. Each partition stores a copy.
	MaxHeaderBytes = 1 << 20
	// MaxRepeatedResourceBytes limits the resources of a request, each counted once per scope, which
	// is how a trace block stores them.
	MaxRepeatedResourceBytes = 2 * MaxRequestBytes

	// minFieldBytes is a tag and a length of 0.
	minFieldBytes = 2
	minSpanBytes  = 2*minFieldBytes + len(TraceID{}) + len(SpanID{})
)

// requestUsage counts what one request has used of the limits.
type requestUsage struct {
	undersizedSpanCount, untimedEventCount, repeatedResourceBytes int
}

func (usage *requestUsage) addEnvelope(envelope *Envelope, requestBytes int) error {
	resourceBytes, scopeBytes := len(envelope.Resource)+len(envelope.ResourceSchemaURL), len(envelope.Scope)+len(envelope.ScopeSchemaURL)
	if max(resourceBytes, scopeBytes) > MaxHeaderBytes {
		return newFieldError("a resource has %d bytes and its scope has %d, the limit of each is %d", resourceBytes, scopeBytes, MaxHeaderBytes)
	}
	// A request above MaxRequestBytes is a file, which is split before it is sent.
	if usage.repeatedResourceBytes += resourceBytes; usage.repeatedResourceBytes > MaxRepeatedResourceBytes && requestBytes <= MaxRequestBytes {
		return newFieldError("the resources, counted once per scope, have more than %d bytes; send smaller batches", MaxRepeatedResourceBytes)
	}
	return nil
}

// addSpan precedes the decoding of a Span message body. It is inlined.
func (usage *requestUsage) addSpan(encoded []byte) error {
	if uint(len(encoded)-minSpanBytes) < MaxSpanChildCount {
		return nil
	}
	return usage.addOutlierSpan(encoded)
}

func (usage *requestUsage) addOutlierSpan(encoded []byte) error {
	if len(encoded) < minSpanBytes {
		if usage.undersizedSpanCount++; usage.undersizedSpanCount > MaxUndersizedSpanCount {
			return newFieldError("more than %d spans are too short to hold a trace ID and a span ID", MaxUndersizedSpanCount)
		}
		return nil
	}
	if err := checkChildCount(encoded); err != nil {
		return err
	}
	return nil
}

// addEvents follows the validation of a span's events.
func (usage *requestUsage) addEvents(events [][]byte) error {
	for _, event := range events {
		if DecodeEvent(event).TimeUnixNanos == 0 {
			usage.untimedEventCount++
		}
	}
	if usage.untimedEventCount > MaxUntimedEventCount {
		return newFieldError("more than %d events have no time; send smaller batches", MaxUntimedEventCount)
	}
	return nil
}

func checkChildCount(encodedSpan []byte) *fieldError {
	childCount := 0
	for tag := range iterateFields(encodedSpan) {
		if tag == 9<<3|wireBytes || tag == 11<<3|wireBytes || tag == 13<<3|wireBytes {
			childCount++
		}
	}
	if childCount > MaxSpanChildCount {
		return newFieldError("a span has %d attributes, events and links, the limit is %d", childCount, MaxSpanChildCount)
	}
	return nil
}

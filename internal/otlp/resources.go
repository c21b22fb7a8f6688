package otlp

// ResourceGroup describes one ResourceSpans message of a request.
type ResourceGroup struct {
	// Resource is the Envelope.Resource of its spans.
	Resource  []byte
	SpanCount int64
	// Encoded is its whole field. A concatenation of such fields is a request.
	Encoded []byte
}

// VisitResourceGroups calls visit for each ResourceSpans of request, without decoding a span. It reports whether it could
// read all of them. The request need not be validated, so each Resource may be malformed.
func VisitResourceGroups(request []byte, visit func(ResourceGroup)) (isComplete bool) {
	var scanner Scanner
	for offset := 0; offset < len(request); {
		tag, start, end := readField(request, offset)
		if end < 0 || !requestSchema.acceptsTag(tag) {
			return false
		}
		if tag == 1<<3|wireBytes {
			container, ok := scanner.readContainer(resourceSpansSchema, request[start:end])
			if !ok {
				return false
			}
			visit(ResourceGroup{Resource: container.header, SpanCount: CountSpans(request[offset:end]), Encoded: request[offset:end]})
		}
		offset = end
	}
	return true
}

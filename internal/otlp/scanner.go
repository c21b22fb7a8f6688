package otlp

import "errors"

// ErrMalformedAttribute is what the visitor of ValidateExceptAttributes returns if IsValidAttribute fails.
var ErrMalformedAttribute = errors.New("an attribute is malformed")

// ResourceSpans and ScopeSpans are both "containers": a header message (resource
// or scope), repeated children (scope spans or spans) and a schema URL.
const (
	containerHeaderField    = 1
	containerChildField     = 2
	containerSchemaURLField = 3
	// legacyScopeSpansField is the deprecated form of scope_spans. As in the
	// OpenTelemetry Collector, it is read only if scope_spans is absent.
	legacyScopeSpansField = 1000
)

// maxRetainedViewCount bounds the capacity that a Scanner keeps between requests
// in each of Span.Attributes, Span.Events and Span.Links.
const maxRetainedViewCount = 1024

// Scanner visits the spans of ExportTraceServiceRequest messages in wire order,
// without allocating per span. The zero value is usable. A Scanner is reusable,
// but neither reentrant nor safe for concurrent use.
//
// The Span passed to visit, and its Envelope, are overwritten after visit
// returns. Copies of their byte slices stay valid as long as the request does.
// Spans with a Defect are visited too.
type Scanner struct {
	span     Span
	envelope Envelope
	// request, isValidating, skipsAttributes and usage describe the call in progress.
	request                       []byte
	isValidating, skipsAttributes bool
	usage                         requestUsage
}

// Scan calls visit for each span of a request that has passed Validate, and
// returns the first error of visit. On other input it does not panic, but may
// miss a malformed attribute, event, link, resource or scope.
func (s *Scanner) Scan(request []byte, visit func(*Span) error) error {
	s.isValidating = false
	return s.scanRequest(request, visit)
}

// Validate is Scan for untrusted input. It checks every nested message before it
// visits a span, so that no later decoder can fail on a span without a Defect.
// It also enforces the limits in limits.go.
// Its own errors wrap ErrMalformed and name the field path. It is a single pass:
// after an error, the caller must discard the spans already visited.
func (s *Scanner) Validate(request []byte, visit func(*Span) error) error {
	s.isValidating = true
	return s.scanRequest(request, visit)
}

// ValidateExceptAttributes is Validate for a visitor that validates the attributes of each span without a Defect, before
// it uses them. Most attributes repeat, so a visitor with a dictionary needs to validate only a few.
func (s *Scanner) ValidateExceptAttributes(request []byte, visit func(*Span) error) error {
	s.skipsAttributes = true
	err := s.Validate(request, visit)
	if errors.Is(err, ErrMalformedAttribute) {
		return describeMalformed(requestSchema, request)
	}
	return err
}

func (s *Scanner) scanRequest(request []byte, visit func(*Span) error) error {
	s.request = request
	defer s.releaseRequest()
	for offset := 0; offset < len(request); {
		tag, start, end := readField(request, offset)
		if end < 0 || !requestSchema.acceptsTag(tag) {
			return describeMalformed(requestSchema, request)
		}
		if tag == 1<<3|wireBytes {
			if err := s.scanResourceSpans(request[start:end], visit); err != nil {
				return err
			}
		}
		offset = end
	}
	return nil
}

func (s *Scanner) scanResourceSpans(message []byte, visit func(*Span) error) error {
	container, ok := s.readContainer(resourceSpansSchema, message)
	if !ok {
		return describeMalformed(requestSchema, s.request)
	}
	s.envelope.Resource, s.envelope.ResourceSchemaURL = container.header, container.schemaURL
	for scopeSpans := range IterateField(message, findScopeSpansField(message)) {
		if err := s.scanScopeSpans(scopeSpans, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) scanScopeSpans(message []byte, visit func(*Span) error) error {
	container, ok := s.readContainer(scopeSpansSchema, message)
	if !ok {
		return describeMalformed(requestSchema, s.request)
	}
	s.envelope.Scope, s.envelope.ScopeSchemaURL = container.header, container.schemaURL
	if err := s.usage.addEnvelope(&s.envelope, len(s.request)); err != nil && s.isValidating {
		return err
	}
	s.envelope.Sequence = lastEnvelopeSequence.Add(1)
	span := &s.span
	span.Envelope = &s.envelope
	for encoded := range IterateField(message, containerChildField) {
		if err := s.usage.addSpan(encoded); err != nil && s.isValidating {
			return err
		}
		if !span.decodeFields(encoded) || (s.isValidating && !hasValidChildren(span, s.skipsAttributes && span.Defect == "")) {
			return describeMalformed(requestSchema, s.request)
		}
		if s.isValidating && len(span.Events) > 0 {
			if err := s.usage.addEvents(span.Events); err != nil {
				return err
			}
		}
		if err := visit(span); err != nil {
			return err
		}
	}
	return nil
}

type containerFields struct {
	header, schemaURL []byte
}

// readContainer reads all fields of a container but its children, which may
// precede them on the wire. It reports whether those fields, and the framing of
// the children, are well-formed.
func (s *Scanner) readContainer(schema *messageSchema, message []byte) (container containerFields, ok bool) {
	for offset := 0; offset < len(message); {
		tag, start, end := readField(message, offset)
		switch {
		case end < 0:
			return container, false
		case tag == containerChildField<<3|wireBytes:
		case s.isValidating && schema.checkMessage(message[offset:end], 0) != nil:
			return container, false
		case tag == containerSchemaURLField<<3|wireBytes:
			container.schemaURL = message[start:end:end]
		case tag == containerHeaderField<<3|wireBytes && container.header == nil:
			container.header = message[start:end:end]
		case tag == containerHeaderField<<3|wireBytes:
			// The first occurrence has no spare capacity, so append copies it
			// instead of overwriting the request.
			container.header = append(container.header, message[start:end]...)
		}
		offset = end
	}
	return container, true
}

// releaseRequest drops all references to the request, so that an idle Scanner
// does not prevent its garbage collection.
func (s *Scanner) releaseRequest() {
	*s = Scanner{span: Span{
		Attributes:  clearViews(s.span.Attributes),
		Events:      clearViews(s.span.Events),
		Links:       clearViews(s.span.Links),
		OtherFields: clearViews(s.span.OtherFields),
	}}
}

func clearViews[View any](views []View) []View {
	if cap(views) > maxRetainedViewCount {
		return nil
	}
	clear(views[:cap(views)])
	return views[:0]
}

// findScopeSpansField returns the number of the field that holds the ScopeSpans.
func findScopeSpansField(resourceSpans []byte) int {
	for range IterateField(resourceSpans, containerChildField) {
		return containerChildField
	}
	return legacyScopeSpansField
}

// CountSpans returns the number of spans in request without decoding them.
func CountSpans(request []byte) int64 {
	var spanCount int64
	for resourceSpans := range IterateField(request, 1) {
		for scopeSpans := range IterateField(resourceSpans, findScopeSpansField(resourceSpans)) {
			spanCount += int64(countOccurrences(scopeSpans, containerChildField<<3|wireBytes))
		}
	}
	return spanCount
}

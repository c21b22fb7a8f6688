package otlp

import "slices"

// A bad value must cost only the spans that have it. Scanner.Validate is a single pass that ends at the first error,
// and what it accepts is stored as it is. So a request that fails it is rewritten, with a placeholder for each
// affected span, and validated again. A placeholder has no IDs: it has a Defect, and is counted and reported
// like any span with one. Valid requests pay nothing for this, and stored requests stay well-formed.

// Protobuf reserves the field numbers 19000 to 19999, so no version of OTLP can declare these.
const (
	// rejectionCauseField is the only field of a placeholder. It holds the Span.Defect.
	rejectionCauseField = 19000
	// invalidValueTag stands for a JSON value that has no protobuf form, and makes its message malformed.
	// Its payload is the cause. It never leaves this package.
	invalidValueTag = 19001<<3 | wireBytes
)

const (
	// laterRejectionCause is the cause in each placeholder but the first, which is the only one that a response quotes.
	// With it, a placeholder has at least minSpanBytes.
	laterRejectionCause = "the span has an invalid value"
	maxCauseBytes       = 1024
)

// RejectInvalidSpans returns a copy of request with a placeholder for each span that is malformed or exceeds a limit,
// or whose resource or scope does. It returns an error that wraps ErrMalformed if the spans cannot be counted,
// or if a malformed request has none.
func RejectInvalidSpans(request []byte) ([]byte, error) {
	rejecter := spanRejecter{output: make([]byte, 0, len(request))}
	if err := rejecter.copyContainer(requestSchema, request, nil); err != nil {
		return nil, err
	}
	if rejecter.firstCause != nil && CountSpans(rejecter.output) == 0 {
		return nil, rejecter.firstCause
	}
	return rejecter.output, nil
}

// IsPlaceholder reports whether the span stands for one that RejectInvalidSpans or ConvertJSONToProto has rejected.
func (s *Span) IsPlaceholder() bool { return s.Defect != "" && findRejectionCause(s.Encoded) != "" }

func findRejectionCause(encodedSpan []byte) string {
	for cause := range IterateField(encodedSpan, rejectionCauseField) {
		return string(cause[:min(len(cause), maxCauseBytes)])
	}
	return ""
}

type pathElement struct {
	field *fieldSchema
	index int
}

type spanRejecter struct {
	output         []byte
	path           []pathElement // From the request to the current message.
	usage          requestUsage
	firstCause     *fieldError
	hasPlaceholder bool
}

// copyContainer copies a request, a ResourceSpans or a ScopeSpans. A cause other than nil rejects all its spans.
func (r *spanRejecter) copyContainer(schema *messageSchema, message []byte, cause *fieldError) error {
	headerCause, err := r.copyHeader(schema, message)
	if err != nil {
		return err
	}
	if cause == nil {
		cause = headerCause
	}
	childIndex := 0
	for tag, child := range iterateFields(message) {
		field := schema.findField(tag)
		if field == nil || !field.isRepeated {
			continue
		}
		r.path = append(r.path, pathElement{field, childIndex})
		childIndex++
		r.output = beginBytesField(r.output, tag)
		start := len(r.output)
		if field.message == spanSchema {
			err = r.copySpan(child, cause)
		} else {
			err = r.copyContainer(field.message, child, cause)
		}
		if err != nil {
			return err
		}
		r.output, r.path = finishBytesField(r.output, start), r.path[:len(r.path)-1]
	}
	return nil
}

// copyHeader copies the valid fields of a container other than its children, and returns the cause for which it
// omitted one, if it did. An error means that the children cannot be counted.
func (r *spanRejecter) copyHeader(schema *messageSchema, message []byte) (*fieldError, error) {
	var cause *fieldError
	headerBytes := 0
	for offset := 0; offset < len(message); {
		tag, start, end := readField(message, offset)
		field := schema.findField(tag)
		isChild := field != nil && field.isRepeated
		if end < 0 || (isChild && field.tag != tag) {
			return nil, r.prependPath(schema.checkMessage(message, 0))
		}
		encodedField := message[offset:end]
		offset = end
		if field == nil || isChild {
			continue
		}
		headerBytes += end - start
		if cause == nil {
			cause = r.locateError(checkHeaderField(schema, encodedField, headerBytes))
		}
		if cause == nil {
			r.output = append(r.output, encodedField...)
		} else if field.message == resourceSchema {
			r.output = appendServiceResource(r.output, message[start:end])
		}
	}
	return cause, nil
}

func checkHeaderField(schema *messageSchema, encodedField []byte, headerBytes int) *fieldError {
	if headerBytes > MaxHeaderBytes {
		return newFieldError("a resource or scope has %d bytes, the limit of each is %d", headerBytes, MaxHeaderBytes)
	}
	return schema.checkMessage(encodedField, 0)
}

// appendServiceResource appends a resource field with only the service name of resource,
// by which rejections are counted.
func appendServiceResource(dst, resource []byte) []byte {
	for attribute := range IterateField(resource, 1) {
		if !isScalarAttribute(attribute) {
			continue
		}
		if key, _ := SplitAttribute(attribute); string(key) == "service.name" {
			return appendBytesField(dst, containerHeaderField, appendBytesField(nil, 1, attribute))
		}
	}
	return dst
}

func (r *spanRejecter) copySpan(encoded []byte, cause *fieldError) error {
	if len(encoded) < minSpanBytes {
		// This bounds the growth of the output, because a placeholder is larger than such a span.
		if err := r.usage.addSpan(encoded); err != nil {
			return err
		}
	}
	if cause == nil {
		cause = r.locateError(checkChildCount(encoded))
	}
	if cause == nil {
		cause = r.locateError(spanSchema.checkMessage(encoded, 0))
	}
	if cause == nil {
		r.output = append(r.output, encoded...)
		return nil
	}
	text := laterRejectionCause
	if !r.hasPlaceholder {
		text, r.hasPlaceholder = cause.formatCause(), true
	}
	r.output = appendBytesField(r.output, rejectionCauseField, []byte(text))
	return nil
}

// locateError completes the path of a cause that a response may quote. err may be nil.
func (r *spanRejecter) locateError(err *fieldError) *fieldError {
	if err == nil || r.hasPlaceholder {
		return err
	}
	if r.firstCause == nil {
		r.firstCause = err
	}
	return r.prependPath(err)
}

func (r *spanRejecter) prependPath(err *fieldError) *fieldError {
	for _, element := range slices.Backward(r.path) {
		err = err.prependField(element.field, element.index)
	}
	return err
}

package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Attribute slots. A span has the first Config.SpanAttributes slots, in an order drawn for each span.
const (
	slotPayloadSize = iota
	slotOrderAmount
	slotCustomerID
	slotCustomerTier
	slotFeature
	slotOperation     // The first of operationAttributeCount slots.
	slotPadding       = slotOperation + operationAttributeCount
	maxSpanAttributes = 128
)

const (
	attributeOrderCount = 256
	paddingVariantCount = 2
	statusCodeError     = 2
	customerIDPrefix    = "customer-"
)

var (
	// customerTiers is indexed by the customer's rank modulo its length.
	customerTiers  = encodeVariants("customer.tier", "enterprise", "free", "pro", "free", "free", "pro", "free", "trial")
	exceptionTypes = []string{"TimeoutException", "ConnectionResetException", "IllegalStateException", "QuotaExceededException"}
)

// plannedSpan determines the encoding of one span.
type plannedSpan struct {
	traceID                      [2]uint64
	spanID, parentSpanID         uint64 // spanID also seeds the attributes. parentSpanID is 0 on a root.
	startUnixNanos, endUnixNanos int64  // By the true clock.
	customer                     uint32
	batchIndex                   uint32
	category                     category
	isError                      bool

	// Only a span of a capture has these. passSeed determines its UUIDs.
	service  uint32
	captured *capturedSpan
	passSeed uint64
}

// failure holds the encoded fields of one type of error.
type failure struct {
	status      []byte
	eventBodies [2][]byte // All fields but the time, of the exception event and of a retry event.
}

// spanEncoder encodes spans by concatenating fields that were encoded in advance.
type spanEncoder struct {
	operations      *[operationCount][categoryCount]operation
	routeRanks      []uint16 // A uniformly drawn element has the Zipf distribution.
	attributeOrders [][]uint8
	slotVariants    [maxSpanAttributes]variants // For the slots that depend on neither trace nor operation.
	failures        []failure
	uniqueText      *uniqueText // Nil if Config.UniqueTextBytes is 0.
}

func newSpanEncoder(config *Config) *spanEncoder {
	source := deriveRandom(config.Seed)
	encoder := &spanEncoder{operations: getOperations(), routeRanks: make([]uint16, 8*operationCount)}
	for index := range encoder.routeRanks {
		fraction := float64(index) / float64(len(encoder.routeRanks))
		encoder.routeRanks[index] = uint16(computeZipfRank(fraction, config.Routes, config.ZipfExponent))
	}
	for range attributeOrderCount {
		encoder.attributeOrders = append(encoder.attributeOrders, drawPermutation(&source, config.SpanAttributes))
	}
	encoder.slotVariants[slotFeature] = append(
		encodeVariants("app.cache.hit", true, false),
		encodeVariants("app.feature_flags", []string{"new_search"}, []string{"new_search", "one_click"})...)
	for slot := slotPadding + 1; slot < config.SpanAttributes; slot++ {
		encoder.slotVariants[slot] = encodeVariants(fmt.Sprintf("app.option%d", slot), "enabled", "disabled", slot)
	}
	encoder.setPadding(0)
	if config.UniqueTextBytes > 0 {
		encoder.uniqueText = newUniqueText(config.UniqueTextBytes)
	}
	for index := range 4 * len(exceptionTypes) {
		exceptionType := exceptionTypes[index%len(exceptionTypes)]
		encoder.failures = append(encoder.failures, buildFailure(&source, exceptionType, config.StackTraceBytes))
	}
	return encoder
}

func drawPermutation(source *random, length int) []uint8 {
	order := make([]uint8, length)
	for index := range order {
		otherIndex := source.drawIndex(index + 1)
		order[index] = order[otherIndex]
		order[otherIndex] = uint8(index)
	}
	return order
}

// setPadding sets the length of the value of the attribute that brings spans up to Config.SpanBytes.
func (encoder *spanEncoder) setPadding(length int) {
	var source random
	values := make([]any, paddingVariantCount)
	for index := range values {
		values[index] = drawText(&source, "%s.%s=%d,", length)
	}
	encoder.slotVariants[slotPadding] = encodeVariants("app.context", values...)
}

// drawText returns length bytes made of repetitions of format, which takes two words and a number.
func drawText(source *random, format string, length int) string {
	var text strings.Builder
	for text.Len() < length {
		fmt.Fprintf(&text, format, drawElement(source, entities), drawElement(source, subresources), source.drawIndex(900))
	}
	return text.String()[:length]
}

func buildFailure(source *random, exceptionType string, stackTraceBytes int) failure {
	message := "request for " + drawElement(source, entities) + " failed"
	stackTrace := drawText(source, "\tat com.example.%s.Handler.%s(Handler.java:%d)\n", stackTraceBytes)
	event := appendBytesField(nil, fieldEventName, "exception")
	event = appendAttribute(event, fieldEventAttributes, "exception.type", encodeValue(exceptionType))
	event = appendAttribute(event, fieldEventAttributes, "exception.message", encodeValue(message))
	event = appendAttribute(event, fieldEventAttributes, "exception.stacktrace", encodeValue(stackTrace))
	status := appendVarintField(appendBytesField(nil, fieldStatusMessage, message), fieldStatusCode, statusCodeError)
	retry := appendBytesField(nil, fieldEventName, "retry")
	retry = appendAttribute(retry, fieldEventAttributes, "exception.message", encodeValue("retry:\n"+exceptionType))
	return failure{status: appendBytesField(nil, fieldStatus, status), eventBodies: [2][]byte{event, retry}}
}

// drawOperationIndex must make the first draw from a source that the span ID seeds.
func (encoder *spanEncoder) drawOperationIndex(source *random, owner *instance) int {
	return findOperationIndex(owner.service, int(drawElement(source, encoder.routeRanks)))
}

// appendSpan appends the body of a Span message. The bytes depend only on span and owner.
func (encoder *spanEncoder) appendSpan(buffer []byte, span *plannedSpan, owner *instance) []byte {
	if span.captured != nil {
		return appendCapturedSpan(buffer, span, owner)
	}
	source := random(span.spanID)
	spanOperation := &encoder.operations[encoder.drawOperationIndex(&source, owner)][span.category]
	endUnixNanos := uint64(span.endUnixNanos + owner.clockOffsetNanos)

	buffer = appendSpanHeader(buffer, span, owner, spanOperation.nameAndKind)
	buffer = encoder.appendAttributes(buffer, span, spanOperation, &source)
	if encoder.uniqueText != nil {
		buffer = encoder.uniqueText.appendAttribute(buffer, deriveRandom(span.spanID))
	}
	if span.category == categoryConsumer {
		var link [32]byte
		buffer = appendBytesField(buffer, fieldLinks, appendSpanContext(link[:0], span.traceID, span.parentSpanID))
	}
	if !span.isError {
		return appendHeader(buffer, fieldStatus, 0)
	}
	spanFailure := drawElement(&source, encoder.failures)
	const timeFieldSize = 9
	for _, body := range spanFailure.eventBodies {
		buffer = appendHeader(buffer, fieldEvents, timeFieldSize+len(body))
		buffer = append(appendFixedField(buffer, fieldEventTime, endUnixNanos), body...)
	}
	return append(buffer, spanFailure.status...)
}

// appendSpanHeader appends the fields of a Span message up to its end time.
func appendSpanHeader(buffer []byte, span *plannedSpan, owner *instance, nameAndKind []byte) []byte {
	buffer = appendSpanContext(buffer, span.traceID, span.spanID)
	if span.parentSpanID != 0 {
		buffer = binary.BigEndian.AppendUint64(appendHeader(buffer, fieldParentSpanID, 8), span.parentSpanID)
	}
	buffer = append(buffer, nameAndKind...)
	buffer = appendFixedField(buffer, fieldStartTime, uint64(span.startUnixNanos+owner.clockOffsetNanos))
	return appendFixedField(buffer, fieldEndTime, uint64(span.endUnixNanos+owner.clockOffsetNanos))
}

// appendSpanContext appends the two ID fields, whose numbers are the same in a Span and in a Link.
func appendSpanContext(buffer []byte, traceID [2]uint64, spanID uint64) []byte {
	buffer = binary.BigEndian.AppendUint64(appendHeader(buffer, fieldTraceID, 16), traceID[0])
	buffer = binary.BigEndian.AppendUint64(buffer, traceID[1])
	return binary.BigEndian.AppendUint64(appendHeader(buffer, fieldSpanID, 8), spanID)
}

// appendAttributes selects the fields in slot order, then copies them in a random order. A switch on the
// shuffled slots would mispredict a branch for most attributes.
func (encoder *spanEncoder) appendAttributes(buffer []byte, span *plannedSpan, spanOperation *operation, source *random) []byte {
	var fields [slotPadding][]byte
	var storage [slotCustomerTier][64]byte
	var value, text [32]byte

	size := 64 << source.drawIndex(10) // Approximately log-uniform in [64, 65536).
	size += source.drawIndex(size)
	fields[slotPayloadSize] = appendAttribute(storage[slotPayloadSize][:0], fieldSpanAttributes,
		"app.payload.size", appendVarintField(value[:0], fieldIntValue, uint64(size)))
	// Hundredths in [0, 100), equal within a trace. Naive float sums of them are inexact.
	amount := math.Float64bits(float64(span.traceID[0]%10_000) / 100)
	fields[slotOrderAmount] = appendAttribute(storage[slotOrderAmount][:0], fieldSpanAttributes,
		"app.order.amount", appendFixedField(value[:0], fieldDoubleValue, amount))
	customerID := strconv.AppendUint(append(text[:0], customerIDPrefix...), uint64(span.customer), 10)
	fields[slotCustomerID] = appendAttribute(storage[slotCustomerID][:0], fieldSpanAttributes,
		"customer.id", appendBytesField(value[:0], fieldStringValue, customerID))
	fields[slotCustomerTier] = customerTiers[int(span.customer)%len(customerTiers)]
	fields[slotFeature] = drawElement(source, encoder.slotVariants[slotFeature])
	for index := range operationAttributeCount {
		fields[slotOperation+index] = drawElement(source, spanOperation.attributes[index])
	}
	if span.isError {
		fields[slotOperation] = drawElement(source, spanOperation.failureCodes)
	}

	for _, slot := range drawElement(source, encoder.attributeOrders) {
		if slot < slotPadding {
			buffer = append(buffer, fields[slot]...)
		} else {
			buffer = append(buffer, drawElement(source, encoder.slotVariants[slot])...)
		}
	}
	return buffer
}

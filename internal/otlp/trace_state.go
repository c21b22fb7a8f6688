package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
)

const (
	tagTraceState = 3<<3 | wireBytes
	// randomnessDigitCount is the number of hexadecimal digits of a 56-bit randomness value or threshold.
	randomnessDigitCount = 14
)

// AppendForwardedSpan appends a validated Span message body to dst. It erases the sampling threshold (ot=th:) from the
// trace state unless that is still right, because a backend multiplies the span by the count that it implies.
//
// A threshold T promises that a span is present exactly if its randomness is at least T. isThinned says that other
// spans like this one were discarded by another criterion, which no threshold describes. A threshold that is
// malformed, or that the span's randomness contradicts, is erased too. The rest of the trace state is kept.
func AppendForwardedSpan(dst, encodedSpan []byte, isThinned bool) []byte {
	if !bytes.Contains(encodedSpan, []byte("th:")) {
		return append(dst, encodedSpan...)
	}
	var traceID TraceID
	var traceState string
	for tag, payload := range iterateFields(encodedSpan) {
		switch tag {
		case 1<<3 | wireBytes:
			traceID = decodeTraceID(payload)
		case tagTraceState:
			traceState = string(payload)
		}
	}
	corrected := correctTraceState(traceState, traceID, isThinned)
	if corrected == traceState {
		return append(dst, encodedSpan...)
	}
	for offset := 0; offset < len(encodedSpan); {
		tag, _, end := readField(encodedSpan, offset)
		if end < 0 {
			break
		}
		if tag != tagTraceState {
			dst = append(dst, encodedSpan[offset:end]...)
		}
		offset = end
	}
	return appendNonemptyField(dst, tagTraceState>>3, []byte(corrected))
}

func correctTraceState(traceState string, traceID TraceID, isThinned bool) string {
	var members []string
	for member := range strings.SplitSeq(traceState, ",") {
		value, isOpenTelemetry := strings.CutPrefix(strings.TrimSpace(member), "ot=")
		entries := strings.Split(value, ";")
		if !isOpenTelemetry || (!isThinned && hasConsistentThreshold(entries, traceID)) {
			members = append(members, member)
			continue
		}
		entries = slices.DeleteFunc(entries, func(entry string) bool {
			return entry == "" || strings.HasPrefix(entry, "th:")
		})
		if len(entries) > 0 {
			members = append(members, "ot="+strings.Join(entries, ";"))
		}
	}
	return strings.TrimSpace(strings.Join(members, ","))
}

// hasConsistentThreshold reports whether the entries of an ot member are well-formed,
// and its randomness reaches its threshold.
func hasConsistentThreshold(entries []string, traceID TraceID) bool {
	var threshold uint64
	randomness := binary.BigEndian.Uint64(traceID[8:]) & (1<<56 - 1)
	for _, entry := range entries {
		key, digits, _ := strings.Cut(entry, ":")
		number, err := strconv.ParseUint(digits, 16, 64)
		switch {
		case key == "th" && err == nil && len(digits) <= randomnessDigitCount:
			threshold = number << (4 * (randomnessDigitCount - len(digits))) // Trailing zeros are omitted.
		case key == "rv" && err == nil && len(digits) == randomnessDigitCount:
			randomness = number
		case key == "th" || key == "rv":
			return false
		}
	}
	return randomness >= threshold
}

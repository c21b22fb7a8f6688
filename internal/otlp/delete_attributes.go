package otlp

import "slices"

// DeleteSpanAttributes removes, in place, the attributes of a validated Span message body that have one of keys.
func DeleteSpanAttributes(encodedSpan []byte, keys []string) []byte {
	const tagSpanAttribute = 9<<3 | wireBytes
	remaining := encodedSpan[:0]
	for offset := 0; offset < len(encodedSpan); {
		tag, start, end := readField(encodedSpan, offset)
		if end < 0 {
			break
		}
		isDeleted := false
		if tag == tagSpanAttribute {
			key, _ := SplitAttribute(encodedSpan[start:end])
			isDeleted = slices.Contains(keys, string(key))
		}
		if !isDeleted {
			remaining = append(remaining, encodedSpan[offset:end]...)
		}
		offset = end
	}
	return remaining
}

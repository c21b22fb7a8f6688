package otlp

import (
	"bytes"
	"unicode/utf8"
)

// ReplaceInvalidUTF8 returns a validated protobuf request with U+FFFD for each run of invalid bytes in its strings.
// It copies request only if a string changes.
func ReplaceInvalidUTF8(request []byte) []byte {
	if replaced := requestSchema.replaceInvalidUTF8(request); replaced != nil {
		return replaced
	}
	return request
}

// replaceInvalidUTF8 returns nil if all strings of message are valid.
func (m *messageSchema) replaceInvalidUTF8(message []byte) (replaced []byte) {
	copiedEnd := 0
	for offset := 0; offset < len(message); {
		tag, start, end := readField(message, offset)
		if end < 0 {
			break
		}
		var payload []byte
		switch field := m.findField(tag); {
		case field == nil:
		case field.kind == kindMessage:
			payload = field.message.replaceInvalidUTF8(message[start:end])
		case field.kind == kindString && !utf8.Valid(message[start:end]):
			payload = bytes.ToValidUTF8(message[start:end], []byte("\uFFFD"))
		}
		if payload != nil {
			replaced, copiedEnd = appendBytesField(append(replaced, message[copiedEnd:offset]...), tag>>3, payload), end
		}
		offset = end
	}
	if replaced == nil {
		return nil
	}
	return append(replaced, message[copiedEnd:]...)
}

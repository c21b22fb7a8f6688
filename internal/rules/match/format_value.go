package match

// FormatAnyValue returns the label text of an encoded AnyValue. The result may alias anyValue.
func FormatAnyValue(anyValue []byte) []byte {
	var decoded value
	decoded.setEncoded(anyValue)
	return new(fieldArena).formatLabel(&decoded, false)
}

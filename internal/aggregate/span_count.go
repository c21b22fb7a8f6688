package aggregate

import "fmt"

// DecodeSpanCount returns the Result.Count of a final value, without decoding its body.
func DecodeSpanCount(finalValue []byte) (uint64, error) {
	var rowHeader header
	if _, err := rowHeader.decode(finalValue); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return rowHeader.count, nil
}

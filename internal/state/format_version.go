package state

import (
	"fmt"
	"strconv"
)

// metadataFormatVersion is the version of all records of this package. Releases up to 0.3.0 have version 1, and omit it.
const metadataFormatVersion = 3

// formatVersionField is always encoded as metadataFormatVersion, and fails to decode from an unknown version.
// It is in the coordinator's record, which every task reads, and which an upgraded cluster rewrites with its first tick.
type formatVersionField struct{}

// MarshalJSON implements json.Marshaler.
func (formatVersionField) MarshalJSON() ([]byte, error) {
	return strconv.AppendInt(nil, metadataFormatVersion, 10), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (*formatVersionField) UnmarshalJSON(encoded []byte) error {
	if version, err := strconv.Atoi(string(encoded)); err != nil || version < 1 || version > metadataFormatVersion {
		return fmt.Errorf("metadata format version is %.20s, expected 1 to %d", encoded, metadataFormatVersion)
	}
	return nil
}

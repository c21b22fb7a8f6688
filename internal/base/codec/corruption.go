package codec

import "fmt"

// CorruptionError locates invalid data in a file.
type CorruptionError struct {
	// Offset is the start of the invalid chunk, record or section.
	Offset int64
	Cause  error
}

func (failure *CorruptionError) Error() string {
	return fmt.Sprintf("offset %d: %v", failure.Offset, failure.Cause)
}

func (failure *CorruptionError) Unwrap() error { return failure.Cause }

// WrapCorruption returns cause as a *CorruptionError, or nil if cause is nil.
func WrapCorruption(offset int64, cause error) error {
	if cause == nil {
		return nil
	}
	return &CorruptionError{Offset: offset, Cause: cause}
}

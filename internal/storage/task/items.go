package task

import "github.com/spanfold/spanfold/internal/base/codec"

// ScanItems calls visit for each item of an output's object, with its offset. Data aliases encoded.
// A failure is returned as a *codec.CorruptionError.
func ScanItems(encoded []byte, visit func(offset int64, item Item) error) error {
	for remaining := encoded; len(remaining) > 0; {
		offset, decoder := int64(len(encoded)-len(remaining)), codec.NewDecoder(remaining)
		decoder.ReadVersion(1, outputVersion)
		item := Item{Time: decoder.ReadVarint(), Data: decoder.ReadBytes()}
		err := decoder.Err()
		if remaining = decoder.ReadRemaining(); err == nil {
			err = visit(offset, item)
		}
		if err != nil {
			return codec.WrapCorruption(offset, err)
		}
	}
	return nil
}

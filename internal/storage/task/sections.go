package task

import (
	"bytes"

	"github.com/spanfold/spanfold/internal/state"
)

// AddSections writes items as one object, with one catalog section each. It does nothing without items.
func (attempt *Attempt) AddSections(collection state.Collection, items []Item) error {
	if len(items) == 0 {
		return nil
	}
	var contents state.Contents
	var offset int64
	parts := make([][]byte, len(items))
	for index, item := range items {
		parts[index] = item.Data
		contents.IncludeTime(item.Time)
		contents.Sections = append(contents.Sections, state.Section{Time: item.Time, Offset: offset, Size: int64(len(item.Data))})
		offset += int64(len(item.Data))
	}
	_, err := attempt.AddObject(collection, bytes.Join(parts, nil), contents)
	return err
}

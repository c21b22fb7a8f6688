package spanbatch

import "slices"

// minReserveBytes of contents are enough to extrapolate.
const minReserveBytes = 256 << 10

// Reserve makes room for factor times the current contents, up to a Size of maxBytes. Growth by append would copy a
// large batch about four times.
func (batch *Batch) Reserve(factor float64, maxBytes int) {
	if batch.Size() < minReserveBytes {
		return
	}
	factor = min(factor, float64(maxBytes)/float64(batch.Size()))
	batch.Rows, batch.codes = reserveSlice(batch.Rows, factor), reserveSlice(batch.codes, factor)
	values := &batch.values
	values.entries, values.arena = reserveSlice(values.entries, factor), reserveSlice(values.arena, factor)
}

// reserveSlice adds a margin when it grows elements, so that a slightly higher factor does not copy them again.
func reserveSlice[Element any](elements []Element, factor float64) []Element {
	length := int(float64(len(elements)) * factor)
	if length <= cap(elements) {
		return elements
	}
	return slices.Grow(elements, length+length/8-len(elements))
}

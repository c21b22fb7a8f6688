package state

import "github.com/spanfold/spanfold/internal/traceblock"

// Counts accounts for the spans of one window. Each step fills its own fields.
type Counts struct {
	Unique    uint64 `json:"unique,omitempty"`    // Counted by decide.
	Duplicate uint64 `json:"duplicate,omitempty"` // Counted by decide.
	// Raw counts the spans that store wrote to trace blocks, indexed by traceblock.Reason.
	Raw [traceblock.ReasonCount]uint64 `json:"raw,omitzero"`
	// Folded counts the spans that reduce did not keep raw. Every merge partition sums it over all outputs.
	Folded uint64 `json:"folded,omitempty"`
	// Evaluated counts the spans, folded or raw, that the rules were evaluated over. It is summed like Folded.
	Evaluated uint64 `json:"evaluated,omitempty"`
}

// Add adds other to counts.
func (counts *Counts) Add(other *Counts) {
	counts.Unique += other.Unique
	counts.Duplicate += other.Duplicate
	counts.Folded += other.Folded
	counts.Evaluated += other.Evaluated
	for reason, count := range other.Raw {
		counts.Raw[reason] += count
	}
}

// SumRaw returns the number of spans stored raw for any reason.
func (counts *Counts) SumRaw() uint64 {
	var total uint64
	for _, count := range counts.Raw {
		total += count
	}
	return total
}

// IsBalanced reports whether each unique span was folded or stored once, and evaluated once.
func (counts *Counts) IsBalanced() bool {
	return counts.Unique == counts.Folded+counts.SumRaw() && counts.Unique == counts.Evaluated
}

// WindowCounts maps a window to its counts.
type WindowCounts map[int64]*Counts

// GetOrCreate returns the counts of window for update.
func (windows WindowCounts) GetOrCreate(window int64) *Counts {
	counts := windows[window]
	if counts == nil {
		counts = &Counts{}
		windows[window] = counts
	}
	return counts
}

// Add adds the counts of the windows of other that start at or after firstWindow.
func (windows WindowCounts) Add(other WindowCounts, firstWindow int64) {
	for window, counts := range other {
		if window >= firstWindow {
			windows.GetOrCreate(window).Add(counts)
		}
	}
}

// CloneFrom returns a deep copy of the windows that start at or after firstWindow.
func (windows WindowCounts) CloneFrom(firstWindow int64) WindowCounts {
	clone := WindowCounts{}
	clone.Add(windows, firstWindow)
	return clone
}

package state

import "slices"

// ExportKinds lists the kinds of the exports' cursors.
var ExportKinds = []Kind{KindForward, KindWrite, KindWritePartial}

// ExportPosition is the progress of one partition of an export, which sends numbered units of items.
type ExportPosition struct {
	// Sequence is a lower bound of the numbers of the unsent units. The number of a trace block is the
	// revision in its name, and that of a window is its end.
	Sequence int64 `json:"sequence"`
	// LastItemID identifies the last item of the first unsent unit that has been sent, or is 0.
	LastItemID uint64          `json:"last_item,omitempty"`
	Rejection  ExportRejection `json:"rejection,omitzero"`
}

// ExportRejection accounts for the spans or samples that a destination has refused as invalid.
type ExportRejection struct {
	TotalCount int64 `json:"total"`
	// LastTime is a cluster time.
	LastTime    int64  `json:"last_time"`
	LastMessage string `json:"last_message"`
}

// IsExportEnabled reports whether any worker has a destination for an export, so one wrongly
// configured worker does not end it.
func (snapshot *Snapshot) IsExportEnabled(kind Kind) bool {
	return slices.ContainsFunc(snapshot.Nodes, func(node *Node) bool { return slices.Contains(node.Exports, kind) })
}

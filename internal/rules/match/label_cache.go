package match

import "math/bits"

// labelCache holds the labels that items of by() have computed from one field, for one traversal. It saves evaluating
// an item again for each combination with the other fields of by(), and for each rule. It is direct-mapped.
type labelCache struct {
	entries []labelCacheEntry // Empty until the first use in a traversal.
}

type labelCacheEntry struct {
	labelID int32 // See expression.labelID. It is 0 in an unused entry.
	key     valueKey
	label   []byte
}

func (c *labelCache) reset() {
	clear(c.entries)
	c.entries = c.entries[:0]
}

// findLabel is Evaluator.computeLabel for the current row of rowEvaluator, none of whose fields may be restricted.
func (b *BatchEvaluator) findLabel(item *expression) []byte {
	e, cache := b.rowEvaluator, &b.labelCache
	if item.inputs == 0 || item.readsManyFields {
		return e.computeLabel(item)
	}
	if len(cache.entries) == 0 {
		resizeBuffer(&cache.entries, 1<<bits.Len(uint(len(b.rows.rowIndexes))))
	}
	// Keys are dense, so those of one item rarely collide. The multiplier separates the items.
	key := b.rows.getKey(item.field, e.fields.position)
	entry := &cache.entries[(uint32(key)+uint32(item.labelID)*0x9e3779b1)&uint32(len(cache.entries)-1)]
	if entry.labelID != item.labelID || entry.key != key {
		*entry = labelCacheEntry{labelID: item.labelID, key: key, label: b.bytes.clone(e.computeLabel(item))}
	}
	return entry.label
}

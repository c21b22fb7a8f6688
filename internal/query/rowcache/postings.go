package rowcache

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// labelOverheadBytes is the approximate fixed size of one label of a postings.
const labelOverheadBytes = 80

// postings lists the groups by their label of one field. It is built on first use, and covers the first groupCount groups.
type postings struct {
	idsByLabel map[string][]GroupID
	groupCount int
}

// FindGroups returns, in ascending order, the groups whose label at the index field is one of labels.
func (result RuleRows) FindGroups(field int, labels []string) []GroupID {
	rule := result.entry
	rule.mutex.Lock()
	defer rule.mutex.Unlock()
	for len(rule.postings) <= field {
		rule.postings = append(rule.postings, postings{idsByLabel: map[string][]GroupID{}})
	}
	index := &rule.postings[field]
	for ; index.groupCount < len(result.GroupKeys); index.groupCount++ {
		decoder := codec.NewDecoder([]byte(result.GroupKeys[index.groupCount]))
		for range field {
			decoder.ReadBytes()
		}
		label := string(decoder.ReadBytes())
		if index.idsByLabel[label] == nil {
			rule.addBytes(int64(labelOverheadBytes + len(label)))
		}
		index.idsByLabel[label] = append(index.idsByLabel[label], GroupID(index.groupCount))
		rule.addBytes(8) // An ID, with spare capacity.
	}
	var found []GroupID
	for _, label := range labels {
		ids := index.idsByLabel[label]
		count, _ := slices.BinarySearch(ids, GroupID(len(result.GroupKeys)))
		found = append(found, ids[:count]...)
	}
	slices.Sort(found)
	return slices.Compact(found)
}

package packed

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
)

const (
	// pageSuffix follows the prefix of a page's entries in its key. It sorts after all of them.
	pageSuffix  = "~"
	pageVersion = 1
)

// page is the decoded value of a page's key. docs/formats/catalog-pages.md has the format.
type page struct {
	key string
	// revision is 0 if the store has no such page.
	revision meta.Revision
	// deletedKeys are those that the page's latest write has deleted. Any other write has only moved entries.
	deletedKeys []string
	entries     []meta.Entry // By key.
}

func compareKeys(left, right meta.Entry) int { return cmp.Compare(left.Key, right.Key) }

func searchEntries(entries []meta.Entry, key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(entries, meta.Entry{Key: key}, compareKeys)
}

// mergeEntries returns the entries of both lists by key. Of those with one key, it retains the first of overriding.
func mergeEntries(overriding, others []meta.Entry) []meta.Entry {
	merged := slices.Concat(overriding, others)
	slices.SortStableFunc(merged, compareKeys)
	return slices.CompactFunc(merged, func(left, right meta.Entry) bool { return left.Key == right.Key })
}

func (current *page) buildCondition() meta.Condition {
	return meta.Condition{Key: current.key, Revision: current.revision}
}

func (current *page) buildWrite() meta.Write {
	prefixBytes := len(current.key) - len(pageSuffix)
	value := binary.AppendUvarint([]byte{pageVersion}, uint64(len(current.deletedKeys)))
	for _, key := range current.deletedKeys {
		value = codec.AppendBytes(value, []byte(key[prefixBytes:]))
	}
	var rows []byte
	for _, entry := range current.entries {
		rows = binary.AppendUvarint(codec.AppendBytes(rows, []byte(entry.Key[prefixBytes:])), uint64(entry.Revision))
		rows = codec.AppendBytes(rows, entry.Value)
	}
	return meta.Write{Key: current.key, Value: codec.AppendSection(value, rows, codec.CompressionZstd)}
}

// decodePage leaves the entries empty unless decodesEntries.
func decodePage(stored meta.Entry, decodesEntries bool) (*page, error) {
	decoded, prefix := &page{key: stored.Key, revision: stored.Revision}, strings.TrimSuffix(stored.Key, pageSuffix)
	decoder := codec.NewDecoder(stored.Value)
	if version := decoder.ReadUint8(); version != pageVersion {
		return nil, fmt.Errorf("metadata page %s has version %d, expected %d", stored.Key, version, pageVersion)
	}
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		decoded.deletedKeys = append(decoded.deletedKeys, prefix+string(decoder.ReadBytes()))
	}
	var rows codec.Decoder
	if decodesEntries {
		rows = codec.NewDecoder(decoder.ReadSection(new([]byte)))
	}
	for rows.HasMore() && rows.Err() == nil {
		key, revision := prefix+string(rows.ReadBytes()), meta.Revision(rows.ReadUvarint())
		decoded.entries = append(decoded.entries, meta.Entry{Key: key, Revision: revision, Value: slices.Clip(rows.ReadBytes())})
	}
	if err := cmp.Or(decoder.Err(), rows.Err()); err != nil {
		return nil, fmt.Errorf("decode metadata page %s: %w", stored.Key, err)
	}
	return decoded, nil
}

// Layout returns the prefix that key shares with the other keys of its page, or "" if no page can hold it. All keys
// that start with a prefix must have that prefix, and continue with a character below pageSuffix.
type Layout func(key string) (prefix string)

// findPageKey returns "" if no page can hold key.
func (layout Layout) findPageKey(key string) string {
	if prefix := layout(key); prefix != "" {
		return prefix + pageSuffix
	}
	return ""
}

func (layout Layout) isPageKey(key string) bool {
	return strings.HasSuffix(key, pageSuffix) && layout.findPageKey(key) == key
}

// ExpandPages returns the entries that stored stands for, by key and without duplicates.
func (layout Layout) ExpandPages(stored []meta.Entry) ([]meta.Entry, error) {
	var single, expanded []meta.Entry
	for _, entry := range stored {
		if !layout.isPageKey(entry.Key) {
			single = append(single, entry)
			continue
		}
		decoded, err := decodePage(entry, true)
		if err != nil {
			return nil, err
		}
		expanded = append(expanded, decoded.entries...)
	}
	return mergeEntries(single, expanded), nil
}

// BuildPages returns the writes that create pages of entries, which are in key order. No watch reports those entries.
func (layout Layout) BuildPages(entries []meta.Entry) (writes []meta.Write) {
	for len(entries) > 0 {
		built := page{key: layout.findPageKey(entries[0].Key)}
		count, _ := searchEntries(entries, built.key)
		built.entries, entries = entries[:count], entries[count:]
		writes = append(writes, built.buildWrite())
	}
	return writes
}

package object

import (
	"github.com/spanfold/spanfold/internal/base/boundedcache"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	maxTableCacheBytes = 256 << 20
	// minCachedTableBytes is the least charge for one table, which bounds their number.
	minCachedTableBytes = 16 << 10
	// maxPreloadBytes is the size up to which a table that will be scanned is read in one call.
	maxPreloadBytes = 1 << 20
)

type tableKey struct {
	name     string
	revision meta.Revision // Changes with the holders.
	offset   int64
}

// tableCache keeps the indexes of recently used tables.
type tableCache = boundedcache.Cache[tableKey, *sortedtable.Reader]

type sectionReader struct {
	read   func(object *state.Object, offset, size int64) ([]byte, error)
	object *state.Object
	offset int64
}

func (reader sectionReader) ReadAt(buffer []byte, offset int64) (int, error) {
	data, err := reader.read(reader.object, reader.offset+offset, int64(len(buffer)))
	return copy(buffer, data), err
}

// OpenTableForLookup returns the sorted table in a section of an object, and caches its index.
func (client *Client) OpenTableForLookup(object *state.Object, section state.Section) (*sortedtable.Reader, error) {
	key := tableKey{name: object.Name, revision: object.Revision, offset: section.Offset}
	return client.tables.GetOrLoad(client.environment.Scheduler, key, func() (*sortedtable.Reader, int, error) {
		table, err := sortedtable.Open(sectionReader{read: client.Read, object: object, offset: section.Offset}, section.Size)
		if err != nil {
			return nil, 0, err
		}
		return table, max(table.MemoryBytes(), minCachedTableBytes), nil
	})
}

// OpenTableForScan returns the sorted table in a section of an object, for one pass over all rows.
func (client *Client) OpenTableForScan(object *state.Object, section state.Section) (*sortedtable.Reader, error) {
	if section.Size > maxPreloadBytes {
		source := sectionReader{read: client.Read, object: object, offset: section.Offset}
		table, err := sortedtable.Open(source, section.Size)
		if err == nil && object.IsUploaded() {
			table = table.WithLargeReads()
		}
		return table, err
	}
	data, err := client.Read(object, section.Offset, section.Size)
	if err != nil {
		return nil, err
	}
	return sortedtable.OpenBytes(data)
}

// OpenTablesForScan is OpenTableForScan for several sections of object, in the order of their offsets. Sections within
// maxPreloadBytes share one read, because each read transfers or verifies whole checksummed pages.
func (client *Client) OpenTablesForScan(object *state.Object, sections []state.Section) ([]*sortedtable.Reader, error) {
	tables := make([]*sortedtable.Reader, 0, len(sections))
	for len(sections) > 0 {
		start, end, count := sections[0].Offset, sections[0].Offset, 0
		for ; count < len(sections) && sections[count].Offset >= end && sections[count].Offset+sections[count].Size-start <= maxPreloadBytes; count++ {
			end = sections[count].Offset + sections[count].Size
		}
		if count == 0 {
			table, err := client.OpenTableForScan(object, sections[0])
			if err != nil {
				return nil, err
			}
			tables, sections = append(tables, table), sections[1:]
			continue
		}
		data, err := client.Read(object, start, end-start)
		if err != nil {
			return nil, err
		}
		for _, section := range sections[:count] {
			table, err := sortedtable.OpenBytes(data[section.Offset-start:][:section.Size])
			if err != nil {
				return nil, err
			}
			tables = append(tables, table)
		}
		sections = sections[count:]
	}
	return tables, nil
}

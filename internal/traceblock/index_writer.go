package traceblock

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// The key of an index row is indexKeyPrefix and one of these sections.
const (
	sectionResourceTerms = iota + 1
	sectionGroupTerms
	sectionExtremes
	sectionNames
	// These are the index of other blocks; see block_index.go.
	sectionBlocks
	sectionBlockTerms
)

const (
	// indexPageBytes is the size at which a page ends. A search decodes half a page for each term.
	indexPageBytes = 4 << 10
	// The index takes at most 1/indexBudgetDivisor of the size of the other rows, but its terms get minIndexBudgetBytes.
	indexBudgetDivisor, minIndexBudgetBytes = 11, 1 << 10
	// maxNameListBytes bounds the row of the keys and service names.
	maxNameListBytes = 256 << 10
)

// Protobuf field numbers.
const (
	resourceAttributesField, scopeAttributesField        = 1, 3
	spanAttributesField, spanEventsField, spanLinksField = 9, 11, 13
	eventAttributesField, linkAttributesField            = 3, 4
	statusMessageField                                   = 2
)

// indexWriter builds the attribute index of one block. The targets of groups are its row groups.
type indexWriter struct {
	groups, resources postingBuffer
	columnKeys        []*indexedKey // By column of the current batch; nil before its first use.
	resourceStates    []resourceState
	// services[0] stands for the resources whose service name is absent, and services[1] for those where it is no string.
	services       []serviceState
	serviceNumbers map[string]uint32
	blockExtremes  extremes
	groupExtremes  []byte
}

// A nextGroup follows the last row group that has the term.
type (
	resourceState struct{ serviceNumber, nextGroup uint32 }
	serviceState  struct {
		name       string
		hash       ValueHash
		nextGroups [2]uint32 // Of keyService and keyErrorService.
	}
)

const serviceAbsent, serviceIrregular = 0, 1

func (index *indexWriter) reset() {
	index.groups.reset()
	index.resources.reset()
	*index = indexWriter{
		groups: index.groups, resources: index.resources, services: make([]serviceState, 2), serviceNumbers: map[string]uint32{},
		blockExtremes: emptyExtremes,
	}
}

// addHeader adds the next value of resourceDictionary or scopeDictionary.
func (index *indexWriter) addHeader(kind int, value []byte) {
	body, _ := spanbatch.SplitHeader(value)
	if kind == scopeDictionary {
		for attribute := range otlp.IterateField(body, scopeAttributesField) {
			name, _ := otlp.SplitAttribute(attribute)
			index.resources.findKey(NamespaceScope, name)
		}
		return
	}
	index.resources.addAttributes(NamespaceResource, body, resourceAttributesField)
	index.resources.target++
	index.resourceStates = append(index.resourceStates, resourceState{serviceNumber: index.findService(body)})
}

// findService returns the position of a resource's service in index.services, and adds it if it is new.
func (index *indexWriter) findService(resource []byte) uint32 {
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		name, anyValue := otlp.SplitAttribute(attribute)
		if string(name) != KeyServiceName.Name {
			continue
		}
		valueType, _, text := otlp.DecodeValueParts(anyValue)
		if valueType != otlp.ValueString || len(text) > longTextBytes*4 {
			return serviceIrregular
		}
		number, isKnown := index.serviceNumbers[string(text)]
		if !isKnown {
			added := serviceState{name: string(text), hash: HashText(text)}
			number, index.services = uint32(len(index.services)), append(index.services, added)
			index.serviceNumbers[added.name] = number
		}
		return number
	}
	return serviceAbsent
}

func (index *indexWriter) findGroupKey(key Key) *indexedKey {
	return index.groups.findKey(key.Namespace, []byte(key.Name))
}

// addGroup adds the next row group: the rows of buffer in order, whose distinct values are codes.
func (index *indexWriter) addGroup(buffer *rowBuffer, order []uint32, codes []spanbatch.Code) {
	index.addRows(buffer, order)
	groups, batch := &index.groups, buffer.batch
	for _, code := range codes {
		column := batch.GetColumnID(code)
		if column < spanbatch.FixedColumnCount {
			index.addFixedValue(column, batch.GetValue(code))
			continue
		}
		if index.columnKeys[column] == nil {
			index.columnKeys[column] = groups.findKey(NamespaceSpan, batch.GetColumn(column).Key)
		}
		valueType, bits, data := batch.DecodeAttribute(code)
		groups.addValue(index.columnKeys[column], valueType, bits, data)
	}
	groups.target++
}

// addRows adds what a row group stores outside its columns.
func (index *indexWriter) addRows(buffer *rowBuffer, order []uint32) {
	groups, nextGroup := &index.groups, index.groups.target+1
	serviceKeys := [...]*indexedKey{index.findGroupKey(keyService), index.findGroupKey(keyErrorService)}
	resourceKey := index.findGroupKey(keyResourceIndex)
	bounds := emptyExtremes
	var statusCodes, kinds uint64 // Bit sets. Filters cannot name the higher codes.
	for _, rowIndex := range order {
		row, current := &buffer.batch.Rows[rowIndex], &buffer.annotations[rowIndex]
		if current.reason != ReasonOutOfWindow {
			bounds.include(measureSpan(row.StartUnixNanos, row.EndUnixNanos))
		}
		statusCode, resourceIndex := buffer.batch.GetShape(row.Shape).StatusCode, current.headers[resourceDictionary]
		statusCodes, kinds = statusCodes|1<<uint32(statusCode), kinds|1<<uint32(row.Kind)
		resource := &index.resourceStates[resourceIndex]
		if resource.nextGroup != nextGroup {
			resource.nextGroup = nextGroup
			groups.addHash(resourceKey, ValueHash(resourceIndex))
			index.addService(serviceKeys[0], resource.serviceNumber, 0)
		}
		if statusCode == otlp.StatusCodeError {
			index.addService(serviceKeys[1], resource.serviceNumber, 1)
		}
	}
	index.addCodes(KeyStatus, statusCodes)
	index.addCodes(KeyKind, kinds)
	index.blockExtremes.include(bounds)
	index.groupExtremes = bounds.appendEncoded(index.groupExtremes)
}

func (index *indexWriter) addService(key *indexedKey, serviceNumber uint32, keyIndex int) {
	groups, service := &index.groups, &index.services[serviceNumber]
	if serviceNumber == serviceAbsent || service.nextGroups[keyIndex] == groups.target+1 {
		return
	}
	if service.nextGroups[keyIndex] = groups.target + 1; serviceNumber == serviceIrregular {
		groups.addPresence(key)
		groups.addOmission(key, groups.target)
	} else {
		groups.addHash(key, service.hash)
	}
}

func (index *indexWriter) addCodes(key Key, codes uint64) {
	indexed := index.findGroupKey(key)
	for code := ValueHash(0); codes != 0; code, codes = code+1, codes>>1 {
		if codes&1 != 0 {
			index.groups.addHash(indexed, code)
		}
	}
}

func (index *indexWriter) addFixedValue(column spanbatch.ColumnID, value []byte) {
	groups := &index.groups
	addText := func(key Key, text []byte) {
		if index.columnKeys[column] == nil {
			index.columnKeys[column] = index.findGroupKey(key)
		}
		groups.addValue(index.columnKeys[column], otlp.ValueString, 0, text)
	}
	switch column {
	case spanbatch.ColumnName:
		addText(KeyName, value)
	case spanbatch.ColumnStatus:
		for message := range otlp.IterateField(value, statusMessageField) {
			addText(KeyStatusMessage, message)
		}
	case spanbatch.ColumnEvents:
		for event := range otlp.IterateField(value, spanEventsField) {
			addText(KeyEventName, otlp.DecodeEvent(event).Name)
			groups.addAttributes(NamespaceEvent, event, eventAttributesField)
		}
	case spanbatch.ColumnLinks:
		for link := range otlp.IterateField(value, spanLinksField) {
			groups.addAttributes(NamespaceLink, link, linkAttributesField)
		}
	case spanbatch.ColumnRawAttributes:
		groups.addAttributes(NamespaceSpan, value, spanAttributesField)
	default:
	}
}

// newPageAdder returns a postings.Encoder.AddPage that writes to one section of table.
func newPageAdder(table *sortedtable.Writer, section byte) func(lastTerm uint32, page []byte) {
	var value []byte
	return func(lastTerm uint32, page []byte) {
		value = append(append(value[:0], indexVersion), page...)
		table.Add(formatTermKey(section, lastTerm), value)
	}
}

func formatTermKey(section byte, term uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{indexKeyPrefix, section}, term)
}

// writeRows adds the index to table, which has all row groups and dictionaries.
func (index *indexWriter) writeRows(table *sortedtable.Writer) {
	var names []byte
	if encoded := index.encodeNames(); len(encoded) <= maxNameListBytes && !index.groups.hasOtherKeys && !index.resources.hasOtherKeys {
		names = codec.AppendSection([]byte{indexVersion}, encoded, codec.CompressionZstd)
	}
	dataBytes := table.Size()
	budgetBytes := max(dataBytes/indexBudgetDivisor-len(names)-len(index.groupExtremes), minIndexBudgetBytes)
	index.resources.writePages(budgetBytes/3, newPageAdder(table, sectionResourceTerms))
	index.groups.writePages(dataBytes+budgetBytes-table.Size(), newPageAdder(table, sectionGroupTerms))
	key := index.blockExtremes.appendEncoded([]byte{indexKeyPrefix, sectionExtremes})
	key = binary.BigEndian.AppendUint64(key, index.resources.omissionMask|index.groups.omissionMask)
	table.Add(binary.BigEndian.AppendUint32(key, index.resources.target), append([]byte{indexVersion}, index.groupExtremes...))
	if names != nil {
		table.Add([]byte{indexKeyPrefix, sectionNames}, names)
	}
}

// encodeNames lists the attribute keys, and with namespaceIntrinsic the service names, if all are regular.
func (index *indexWriter) encodeNames() (encoded []byte) {
	for _, keys := range [...][]*indexedKey{index.groups.keys, index.resources.keys} {
		for _, key := range keys {
			if key.Namespace != namespaceIntrinsic {
				encoded = codec.AppendBytes(append(encoded, byte(key.Namespace)), []byte(key.Name))
			}
		}
	}
	if index.services[serviceIrregular].nextGroups[0] == 0 {
		for _, service := range index.services[serviceIrregular+1:] {
			encoded = codec.AppendBytes(append(encoded, byte(namespaceIntrinsic)), []byte(service.name))
		}
	}
	return encoded
}

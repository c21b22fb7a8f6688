package traceblock

import (
	"bytes"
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
	// Resources that compress well have as many terms as others. For the budget, one counts as 1/maxResourceRatio of its
	// size, up to maxCountedResourceBytes, if it takes less.
	maxResourceRatio, maxCountedResourceBytes = 5, 128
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
	// sharedValues holds, by index in valueDictionary, the part of terms that a value of the current batch has.
	sharedValues []sharedValue
	terms        []valueTerm
	// attributeRuns holds the attributes of the last resource, in its order.
	attributeRuns  []attributeRun
	resourceStates []resourceState
	// services[0] stands for the resources whose service name is absent, and services[1] for those where it is no string.
	services       []serviceState
	serviceNumbers map[string]uint32
	blockExtremes  extremes
	groupExtremes  []byte
	resourceBytes  int
}

type sharedValue struct {
	code               spanbatch.Code
	firstTerm, endTerm uint32
}

// attributeRun is an attribute that each resource since firstTarget has at the same position.
type attributeRun struct {
	attribute   []byte
	terms       []valueTerm
	firstTarget uint32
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
	index.addResourceAttributes(body)
	index.resourceBytes += len(value)
	index.resourceStates = append(index.resourceStates, resourceState{serviceNumber: index.findService(body)})
}

// addResourceAttributes adds the next resource. Most of its attributes only extend the run of the previous one's.
func (index *indexWriter) addResourceAttributes(resource []byte) {
	resources, position := &index.resources, 0
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		if position == len(index.attributeRuns) {
			index.attributeRuns = append(index.attributeRuns, attributeRun{})
		}
		run := &index.attributeRuns[position]
		if position++; len(run.terms) == 0 || !bytes.Equal(attribute, run.attribute) {
			index.finishRun(run)
			run.attribute, run.firstTarget = append(run.attribute[:0], attribute...), resources.target
			run.terms = resources.appendAttributeTerms(run.terms, NamespaceResource, attribute)
		}
		resources.addPresence(run.terms[0].key)
	}
	index.finishRuns(position)
	resources.target++
}

// finishRuns ends the runs from firstPosition on before the current resource.
func (index *indexWriter) finishRuns(firstPosition int) {
	for position := firstPosition; position < len(index.attributeRuns) && len(index.attributeRuns[position].terms) > 0; position++ {
		index.finishRun(&index.attributeRuns[position])
	}
}

func (index *indexWriter) finishRun(run *attributeRun) {
	for _, term := range run.terms {
		index.resources.addWeightedRange(term, run.firstTarget, index.resources.target)
	}
	run.terms = run.terms[:0]
}

// findService returns the position of a resource's service in index.services, and adds it if it is new.
func (index *indexWriter) findService(resource []byte) uint32 {
	anyValue, isPresent := findServiceName(resource)
	if !isPresent {
		return serviceAbsent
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

func (index *indexWriter) findGroupKey(key Key) *indexedKey {
	return index.groups.findKey(key.Namespace, []byte(key.Name))
}

// beginBatch precedes the row groups of a buffer, whose values are among the first sharedValueCount of valueDictionary.
func (index *indexWriter) beginBatch(batch *spanbatch.Batch, sharedValueCount uint32) {
	index.columnKeys = resetTable(index.columnKeys, batch.ColumnCount())
	index.sharedValues, index.terms = resetTable(index.sharedValues, int(sharedValueCount)), index.terms[:0]
}

// addGroup adds the next row group: the rows of buffer in order, whose distinct values are codes. It computes the
// terms of a value of the dictionary only once.
func (index *indexWriter) addGroup(buffer *rowBuffer, order []uint32, codes []spanbatch.Code, values []valueState) {
	index.addRows(buffer, order)
	for _, code := range codes {
		var shared *sharedValue
		if number := values[code].dictionaryNumber; number != 0 {
			if shared = &index.sharedValues[number-1]; shared.code == code && shared.endTerm != 0 {
				index.groups.addTerms(index.terms[shared.firstTerm:shared.endTerm])
				continue
			}
		}
		terms := index.appendCodeTerms(index.terms, buffer.batch, code)
		index.groups.addTerms(terms[len(index.terms):])
		if shared != nil && shared.endTerm == 0 {
			*shared = sharedValue{code: code, firstTerm: uint32(len(index.terms)), endTerm: uint32(len(terms))}
			index.terms = terms
		} else {
			index.terms = terms[:len(index.terms)]
		}
	}
	index.groups.target++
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

func (index *indexWriter) appendCodeTerms(terms []valueTerm, batch *spanbatch.Batch, code spanbatch.Code) []valueTerm {
	groups, column := &index.groups, batch.GetColumnID(code)
	if column >= spanbatch.FixedColumnCount {
		if index.columnKeys[column] == nil {
			index.columnKeys[column] = groups.findKey(NamespaceSpan, batch.GetColumn(column).Key)
		}
		valueType, bits, data := batch.DecodeAttribute(code)
		return appendValueTerms(terms, index.columnKeys[column], valueType, bits, data)
	}
	buildTextTerm := func(key Key, text []byte) valueTerm {
		if index.columnKeys[column] == nil {
			index.columnKeys[column] = index.findGroupKey(key)
		}
		return buildScalarTerm(index.columnKeys[column], otlp.ValueString, 0, text)
	}
	switch value := batch.GetValue(code); column {
	case spanbatch.ColumnName:
		terms = append(terms, buildTextTerm(KeyName, value))
	case spanbatch.ColumnStatus:
		for message := range otlp.IterateField(value, statusMessageField) {
			terms = append(terms, buildTextTerm(KeyStatusMessage, message))
		}
	case spanbatch.ColumnEvents:
		for event := range otlp.IterateField(value, spanEventsField) {
			terms = append(terms, buildTextTerm(KeyEventName, otlp.DecodeEvent(event).Name))
			terms = groups.appendFieldTerms(terms, NamespaceEvent, event, eventAttributesField)
		}
	case spanbatch.ColumnLinks:
		for link := range otlp.IterateField(value, spanLinksField) {
			terms = groups.appendFieldTerms(terms, NamespaceLink, link, linkAttributesField)
		}
	case spanbatch.ColumnRawAttributes:
		terms = groups.appendFieldTerms(terms, NamespaceSpan, value, spanAttributesField)
	default:
	}
	return terms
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

// writeRows adds the index to table, which has all row groups and dictionaries. The resources take storedResourceBytes.
func (index *indexWriter) writeRows(table *sortedtable.Writer, storedResourceBytes int) {
	index.finishRuns(0)
	var names []byte
	if encoded := index.encodeNames(); len(encoded) <= maxNameListBytes && !index.groups.hasOtherKeys && !index.resources.hasOtherKeys {
		names = codec.AppendSection([]byte{indexVersion}, encoded, codec.CompressionZstd)
	}
	dataBytes := table.Size()
	countedBytes := dataBytes + max(min(index.resourceBytes/maxResourceRatio, int(index.resources.target)*maxCountedResourceBytes)-storedResourceBytes, 0)
	budgetBytes := max(countedBytes/indexBudgetDivisor-len(names)-len(index.groupExtremes), minIndexBudgetBytes)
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

package task

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// listSections returns each consuming step's items, by partition.
func (builder *OutputBuilder) listSections() []*[][]Item {
	return []*[][]Item{&builder.StoreItems, &builder.MergeItems}
}

// Append adds the items and counts of other, which must have the same partition counts. It shares the items' data.
func (builder *OutputBuilder) Append(other *OutputBuilder, clusterTime int64) error {
	sources := other.listSections()
	for index, section := range builder.listSections() {
		if len(*section) != len(*sources[index]) {
			return fmt.Errorf("section %d of an output has %d partitions, expected %d", index, len(*sources[index]), len(*section))
		}
		for partition, items := range *sources[index] {
			(*section)[partition] = append((*section)[partition], items...)
		}
	}
	builder.Counts.Add(other.Counts, math.MinInt64)
	builder.Rejections.Add(other.Rejections, clusterTime)
	return nil
}

// AppendEncoded appends the form in which an output travels to another node before its commit.
func (builder *OutputBuilder) AppendEncoded(buffer []byte) []byte {
	header := *builder
	for _, section := range header.listSections() {
		*section = make([][]Item, len(*section))
	}
	byteCount := 0
	for _, section := range builder.listSections() {
		for _, items := range *section {
			byteCount += binary.MaxVarintLen32
			for _, item := range items {
				byteCount += 2*binary.MaxVarintLen64 + len(item.Data)
			}
		}
	}
	buffer = slices.Grow(codec.AppendBytes(buffer, state.Encode(header)), byteCount)
	for _, section := range builder.listSections() {
		for _, items := range *section {
			buffer = codec.AppendVarints(buffer, int64(len(items)))
			for _, item := range items {
				buffer = codec.AppendBytes(codec.AppendVarints(buffer, item.Time), item.Data)
			}
		}
	}
	return buffer
}

// DecodeOutput reverses AppendEncoded. The items alias encoded.
func DecodeOutput(encoded []byte) (*OutputBuilder, error) {
	decoder, builder := codec.NewDecoder(encoded), &OutputBuilder{}
	if err := json.Unmarshal(decoder.ReadBytes(), builder); err != nil {
		return nil, fmt.Errorf("decode an output's counts: %w", err)
	}
	for _, section := range builder.listSections() {
		for partition := range *section {
			for count := decoder.ReadVarint(); count > 0 && decoder.Err() == nil; count-- {
				(*section)[partition] = append((*section)[partition], Item{Time: decoder.ReadVarint(), Data: decoder.ReadBytes()})
			}
		}
	}
	return builder, decoder.Err()
}

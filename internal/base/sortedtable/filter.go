package sortedtable

import (
	"encoding/binary"
	"math/bits"
)

const (
	filterBlockBytes = 64 // One cache line: eight little-endian 64-bit words.
	filterBitsPerKey = 16
	// filterMultiplier (2^64 divided by the golden ratio) makes the bit positions independent of the
	// high hash bits, which select the block.
	filterMultiplier = 0x9e3779b97f4a7c15
)

// bloomFilter is a split-block Bloom filter: a key sets one bit in each word of one block, so a
// lookup reads one block. Its length is a positive multiple of filterBlockBytes.
type bloomFilter []byte

// appendFilter appends a filter of the keys with the given hashes, or nothing if there are none.
func appendFilter(output []byte, keyHashes []uint64) []byte {
	const keysPerBlock = filterBlockBytes * 8 / filterBitsPerKey
	blockCount := (len(keyHashes) + keysPerBlock - 1) / keysPerBlock
	start := len(output)
	output = append(output, make([]byte, blockCount*filterBlockBytes)...)
	filter := bloomFilter(output[start:])
	for _, keyHash := range keyHashes {
		block, positions := filter.locateBits(keyHash)
		for offset := 0; offset < filterBlockBytes; offset += 8 {
			word := block[offset : offset+8]
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(positions>>58))
			positions <<= 6
		}
	}
	return output
}

// locateBits returns the block of keyHash. The high 48 bits of positions are eight 6-bit positions.
func (filter bloomFilter) locateBits(keyHash uint64) (block *[filterBlockBytes]byte, positions uint64) {
	return (*[filterBlockBytes]byte)(filter[findBlockOffset(keyHash, int64(len(filter))):]), keyHash * filterMultiplier
}

// findBlockOffset returns the offset of the block of keyHash in a filter of filterBytes. It never falls as keyHash rises.
func findBlockOffset(keyHash uint64, filterBytes int64) int64 {
	blockIndex, _ := bits.Mul64(keyHash, uint64(filterBytes)/filterBlockBytes)
	return int64(blockIndex) * filterBlockBytes
}

func (filter bloomFilter) mayContain(keyHash uint64) bool {
	block, positions := filter.locateBits(keyHash)
	allSet := uint64(1)
	for offset := 0; offset < filterBlockBytes; offset += 8 {
		allSet &= binary.LittleEndian.Uint64(block[offset:offset+8]) >> (positions >> 58)
		positions <<= 6
	}
	return allSet != 0
}

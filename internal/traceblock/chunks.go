package traceblock

import "github.com/spanfold/spanfold/internal/base/codec"

// SplitItems divides items between chunks into parts of at most maxBytes, unless a part is one larger chunk. Each part
// is a list of items. The rest of an item from a chunk of version 1 or a damaged one on is not divided.
func SplitItems(items [][]byte, maxBytes int) (parts [][][]byte) {
	partBytes := 0
	for _, item := range items {
		for len(item) > 0 {
			size := measureChunk(item)
			if len(parts) == 0 || partBytes+size > maxBytes {
				parts, partBytes = append(parts, nil), 0
			}
			parts[len(parts)-1], partBytes = append(parts[len(parts)-1], item[:size]), partBytes+size
			item = item[size:]
		}
	}
	return parts
}

func measureChunk(item []byte) int {
	chunk := codec.NewDecoder(item)
	chunk.ExpectVersion(formatVersion)
	chunk.ReadBytes()
	if chunk.SkipSection(); chunk.Err() != nil {
		return len(item)
	}
	return len(item) - len(chunk.ReadRemaining())
}

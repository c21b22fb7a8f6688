package object

import (
	"bytes"
	"slices"
	"testing"
)

func TestDecodeFileAtChunkBoundaries(t *testing.T) {
	for _, size := range []int{1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes} {
		expected := bytes.Repeat([]byte("abc"), size)[:size]
		checkLayout := func(file []byte, decode func(string, []byte) ([]byte, error)) {
			if actual, err := decode("name", file); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("size=%d: decoded %d bytes with the error %v", size, len(actual), err)
			}
			if _, err := decode("other", file); err == nil {
				t.Errorf("size=%d: a renamed file is valid, expected an error", size)
			}
			for removedCount := 1; removedCount <= checksumBytes; removedCount++ {
				if _, err := decode("name", file[:len(file)-removedCount]); err == nil {
					t.Errorf("size=%d: a file without its last %d bytes is valid, expected an error", size, removedCount)
				}
			}
		}
		checkLayout(slices.Concat(expected, EncodeChecksums("name", expected)), DecodeFile)
		checkLayout(encodeFrames("name", expected), DecodeUploadedFile)
	}
}

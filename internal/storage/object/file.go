package object

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// BucketMarkerFileName identifies a cluster's directory in object storage.
const BucketMarkerFileName = markerName + fileSuffix

// FormatFileName returns the name of the file that holds an object.
func FormatFileName(name string) string { return formatFileName(name) }

// ParseFileName returns the name of the object that a file holds.
func ParseFileName(fileName string) (name string, ok bool) {
	return strings.CutSuffix(fileName, fileSuffix)
}

// EncodeChecksums returns the bytes that follow data in an object's file.
func EncodeChecksums(name string, data []byte) []byte {
	var checksums []byte
	nameChecksum := crc32.Checksum([]byte(name), codec.CRCTable)
	for chunk := range slices.Chunk(data, chunkBytes) {
		checksums = binary.LittleEndian.AppendUint32(checksums, computeChecksum(nameChecksum, int64(len(checksums)/checksumBytes), chunk))
	}
	return checksums
}

// computeDataSize returns the size of the object in a file, which has one checksum per chunk.
func computeDataSize(fileBytes int64) int64 {
	return fileBytes - (fileBytes+frameBytes-1)/frameBytes*checksumBytes
}

// measureData is computeDataSize for a file that may be truncated.
func measureData(file []byte) (int, error) {
	size := int(computeDataSize(int64(len(file))))
	chunkCount := (len(file) - size) / checksumBytes
	if size <= max(chunkCount-1, 0)*chunkBytes {
		return 0, codec.WrapCorruption(int64(len(file)), errors.New("the file is truncated"))
	}
	return size, nil
}

// DecodeFile verifies the whole file of an object without its catalog entry. The result aliases file.
func DecodeFile(name string, file []byte) ([]byte, error) {
	size, err := measureData(file)
	if err != nil {
		return nil, err
	}
	for index, expected := range EncodeChecksums(name, file[:size]) {
		if chunkIndex := index / checksumBytes; file[size+index] != expected {
			return nil, codec.WrapCorruption(int64(chunkIndex*chunkBytes), fmt.Errorf("the chunk does not match its checksum at offset %d", size+chunkIndex*checksumBytes))
		}
	}
	return file[:size], nil
}

// DecodeUploadedFile is DecodeFile for a file that was downloaded from object storage.
// A truncation between two frames leaves valid checksums, and only the reader of the data detects it.
func DecodeUploadedFile(name string, file []byte) ([]byte, error) {
	size, err := measureData(file)
	if err != nil {
		return nil, err
	}
	data, nameChecksum := make([]byte, 0, size), crc32.Checksum([]byte(name), codec.CRCTable)
	for frame := range slices.Chunk(file, frameBytes) {
		chunk, chunkIndex := frame[:len(frame)-checksumBytes], int64(len(data)/chunkBytes)
		if verifyChunk(nameChecksum, chunkIndex, chunk, frame[len(chunk):]) != nil {
			return nil, codec.WrapCorruption(chunkIndex*frameBytes, errors.New("the chunk does not match the checksum that follows it"))
		}
		data = append(data, chunk...)
	}
	return data, nil
}

package object

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

// searchChecksumCount checksums cover 2 MiB, so the ascending reads of a search seldom need a second system call.
const searchChecksumCount = 256

type chunkBuffers struct{ data, checksums []byte }

// copyReader reads verified ranges of one local copy. It opens the file at its first read.
type copyReader struct {
	holder  *Holder
	object  *state.Object
	buffers *chunkBuffers
	// minChecksumCount checksums are read at once, if the object has that many left.
	minChecksumCount int64

	file         platform.File
	nameChecksum uint32
	// buffers.checksums holds those of the chunks [firstChecksum, endChecksum).
	firstChecksum, endChecksum int64
}

func (holder *Holder) readCopy(object *state.Object, offset, size int64) ([]byte, error) {
	return holder.readCopyWithBuffers(new(chunkBuffers), object, offset, size)
}

func (holder *Holder) readCopyWithBuffers(buffers *chunkBuffers, object *state.Object, offset, size int64) ([]byte, error) {
	reader := copyReader{holder: holder, object: object, buffers: buffers}
	data, err := reader.readRange(offset, size)
	if err = errors.Join(err, reader.closeFile()); err != nil {
		return nil, err
	}
	return data, nil
}

// readRange returns the bytes [offset, offset+size), which its next call overwrites. A failure schedules the copy's repair.
func (reader *copyReader) readRange(offset, size int64) ([]byte, error) {
	holder, name := reader.holder, reader.object.Name
	if err := checkRange(reader.object, offset, size); err != nil {
		return nil, err
	}
	data, err := reader.readChunks(offset/chunkBytes, countChunks(offset+size))
	if err != nil {
		holder.recordIOError(err)
		previous := holder.copies.updateEntry(name, func(entry *copyEntry) { entry.isVerified = false })
		if previous.isVerified {
			holder.failedReadCount.Add(1)
		}
		return nil, fmt.Errorf("read object %s: %w", name, err)
	}
	return data[offset%chunkBytes:][:size], nil
}

func countChunks(size int64) int64 { return (size + chunkBytes - 1) / chunkBytes }

// readInto replaces the contents of buffer with size bytes of the file.
func (reader *copyReader) readInto(buffer *[]byte, offset, size int64) error {
	if *buffer == nil || int64(cap(*buffer)) < size {
		*buffer = make([]byte, size)
	}
	*buffer = (*buffer)[:size]
	_, err := reader.file.ReadAt(*buffer, offset)
	return err
}

func (reader *copyReader) readChunks(firstChunk, endChunk int64) ([]byte, error) {
	object, buffers := reader.object, reader.buffers
	if reader.file == nil {
		file, err := reader.holder.disk.OpenReadOnly(formatFileName(object.Name))
		if err != nil {
			return nil, err
		}
		reader.file, reader.nameChecksum = file, crc32.Checksum([]byte(object.Name), codec.CRCTable)
	}
	if err := reader.readInto(&buffers.data, firstChunk*chunkBytes, min(endChunk*chunkBytes, object.Size)-firstChunk*chunkBytes); err != nil {
		return nil, err
	}
	if firstChunk < reader.firstChecksum || endChunk > reader.endChecksum {
		endChecksum := max(endChunk, min(firstChunk+reader.minChecksumCount, countChunks(object.Size)))
		reader.endChecksum = 0
		if err := reader.readInto(&buffers.checksums, object.Size+firstChunk*checksumBytes, (endChecksum-firstChunk)*checksumBytes); err != nil {
			return nil, err
		}
		reader.firstChecksum, reader.endChecksum = firstChunk, endChecksum
	}
	chunkIndex := firstChunk
	for chunk := range slices.Chunk(buffers.data, chunkBytes) {
		if err := verifyChunk(reader.nameChecksum, chunkIndex, chunk, buffers.checksums[(chunkIndex-reader.firstChecksum)*checksumBytes:]); err != nil {
			return nil, err
		}
		chunkIndex++
	}
	return buffers.data, nil
}

func (reader *copyReader) closeFile() error {
	if reader.file == nil {
		return nil
	}
	return reader.file.Close()
}

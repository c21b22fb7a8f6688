package object

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// In a bucket each chunk is followed by its checksum, so a verified read is one range request.
const frameBytes = chunkBytes + checksumBytes

// ErrBucketTimeout is wrapped by the error of a read that object storage has not answered in time.
var ErrBucketTimeout = errors.New("timeout")

// Bucket is object storage outside the cluster. It is safe for concurrent use, and every call has a timeout.
type Bucket interface {
	// Put stores all of data durably, or nothing. After an error it may still take effect.
	Put(key string, data []byte) error
	// Read returns exactly size bytes, or an error.
	Read(key string, offset, size int64) ([]byte, error)
	// ReadSize returns the length of the key's data, or 0 if the key is absent.
	ReadSize(key string) (int64, error)
	// ReadWriteTime returns the Unix time, by the storage's own clock, at which the key was last written.
	ReadWriteTime(key string) (int64, error)
	// List returns the keys that begin with prefix.
	List(prefix string) ([]string, error)
	// Delete also succeeds if key is absent.
	Delete(key string) error
}

// SetBucket lets the client read and upload objects in bucket. It must precede all other calls.
func (client *Client) SetBucket(bucket Bucket) { client.bucket = bucket }

func (client *Client) newNoBucketError() error {
	return errors.New("--s3-url is not set on node " + client.environment.Self.ID)
}

func formatBucketKey(directory, name string) string { return directory + "/" + formatFileName(name) }

// FormatUploadedKey returns the key of an uploaded object. It includes MaxTime, so the object can expire without a catalog entry.
func FormatUploadedKey(object *state.Object) string {
	return formatBucketKey(object.BucketDirectory, fmt.Sprintf("%s_%d", object.Name, object.MaxTime))
}

// ParseUploadedFileName parses the last element of a key that FormatUploadedKey returned.
func ParseUploadedFileName(fileName string) (name string, maxTime int64, ok bool) {
	stem, hasKnownVersion := ParseFileName(fileName)
	separatorIndex := strings.LastIndexByte(stem, '_')
	maxTime, err := strconv.ParseInt(stem[separatorIndex+1:], 10, 64)
	name = stem[:max(separatorIndex, 0)]
	_, isObject := state.ParseObjectGuard(name)
	return name, maxTime, hasKnownVersion && isObject && err == nil
}

func encodeFrames(name string, data []byte) []byte {
	frames := make([]byte, 0, len(data)+(len(data)/chunkBytes+1)*checksumBytes)
	nameChecksum := crc32.Checksum([]byte(name), codec.CRCTable)
	for chunk := range slices.Chunk(data, chunkBytes) {
		checksum := computeChecksum(nameChecksum, int64(len(frames)/frameBytes), chunk)
		frames = binary.LittleEndian.AppendUint32(append(frames, chunk...), checksum)
	}
	return frames
}

func (client *Client) readUploaded(object *state.Object, offset, size int64) ([]byte, error) {
	if err := checkRange(object, offset, size); err != nil {
		return nil, err
	}
	data, err := client.readFrames(object, offset/chunkBytes, (offset+size+chunkBytes-1)/chunkBytes)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("read object %s from object storage: %w: %s", object.Name, ErrBucketTimeout, err.Error())
	}
	if errors.Is(err, errChecksumMismatch) {
		return nil, fmt.Errorf("read object %s from object storage: %w", object.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %s from object storage: %s", object.Name, err.Error()) // A wrapped io.EOF would read as the end of a table.
	}
	return data[offset%chunkBytes:][:size], nil
}

func (client *Client) readFrames(object *state.Object, firstChunk, endChunk int64) ([]byte, error) {
	if client.bucket == nil {
		return nil, client.newNoBucketError()
	}
	start, end := firstChunk*frameBytes, min(endChunk*chunkBytes, object.Size)+endChunk*checksumBytes
	frames, err := client.bucket.Read(FormatUploadedKey(object), start, end-start)
	if err != nil {
		return nil, err
	}
	data, nameChecksum, chunkIndex := frames[:0], crc32.Checksum([]byte(object.Name), codec.CRCTable), firstChunk
	for frame := range slices.Chunk(frames, frameBytes) {
		chunk := frame[:len(frame)-checksumBytes]
		if err := verifyChunk(nameChecksum, chunkIndex, chunk, frame[len(chunk):]); err != nil {
			return nil, err
		}
		data, chunkIndex = append(data, chunk...), chunkIndex+1
	}
	return data, nil
}

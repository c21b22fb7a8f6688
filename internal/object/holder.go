// Package object stores immutable, checksummed objects on two workers each, or in object storage.
package object

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/codec"
	"github.com/spanfold/spanfold/internal/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A file is the object's data, followed by one CRC-32C per chunk. Its suffix is the format version.
	fileSuffix      = ".v1"
	temporarySuffix = ".tmp"
	chunkBytes      = 8 << 10
	checksumBytes   = 4
)

// Holder stores this worker's copies.
type Holder struct {
	environment   *state.Environment
	disk          platform.Disk
	headroomBytes int64

	mutex sync.Mutex
	// verifiedAt holds the uptime at which this process last wrote or wholly verified each copy.
	verifiedAt map[string]time.Duration
	// pinnedAt holds the uptime at which a reader last renewed its pin of each snapshot revision.
	pinnedAt map[meta.Revision]time.Duration
}

// OpenHolder serves the copies in disk. Only writes with UseHeadroom may use its last headroomBytes.
func OpenHolder(environment *state.Environment, disk platform.Disk, headroomBytes int64) (*Holder, error) {
	fileNames, err := disk.List()
	for _, fileName := range fileNames {
		if strings.HasSuffix(fileName, temporarySuffix) {
			err = errors.Join(err, disk.Remove(fileName))
		}
	}
	// A copy that the previous process renamed into place must be durable before this one relies on it.
	if err = errors.Join(err, disk.Sync()); err != nil {
		return nil, fmt.Errorf("open object directory: %w", err)
	}
	holder := &Holder{environment: environment, disk: disk, headroomBytes: headroomBytes, verifiedAt: map[string]time.Duration{}, pinnedAt: map[meta.Revision]time.Duration{}}
	environment.Network.Handle(transport.MethodPutObject, holder.handlePut)
	environment.Network.Handle(transport.MethodReadObject, holder.handleRead)
	environment.Network.Handle(transport.MethodDiscardObject, func(name []byte) ([]byte, error) { return nil, holder.removeCopy(string(name)) })
	transport.HandleJSON(environment.Network, transport.MethodPinSnapshot, holder.handlePin)
	return holder, nil
}

func formatFileName(name string) string { return strings.ReplaceAll(name, "/", "_") + fileSuffix }

// computeChecksum binds a chunk to its object and index, so a misplaced file or block is detected.
func computeChecksum(nameChecksum uint32, chunkIndex int64, chunk []byte) uint32 {
	return crc32.Update(nameChecksum+uint32(chunkIndex), codec.CRCTable, chunk)
}

func verifyChunk(nameChecksum uint32, chunkIndex int64, chunk, checksum []byte) error {
	if computeChecksum(nameChecksum, chunkIndex, chunk) != binary.LittleEndian.Uint32(checksum) {
		return fmt.Errorf("checksum mismatch at offset %d", chunkIndex*chunkBytes)
	}
	return nil
}

func (holder *Holder) handlePut(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	name, incarnation, priority := decoder.ReadBytes(), decoder.ReadVarint(), Priority(decoder.ReadVarint())
	if actual := int64(holder.environment.Self.Incarnation); incarnation != actual {
		return nil, fmt.Errorf("put object %s: addressed to incarnation %d, received by %d", name, incarnation, actual)
	}
	return nil, holder.writeCopy(string(name), decoder.ReadRemaining(), priority)
}

func (holder *Holder) handleRead(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	name, objectSize, offset, size := decoder.ReadBytes(), decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	return holder.readCopy(&state.Object{Name: string(name), Size: objectSize}, offset, size)
}

func (holder *Holder) writeCopy(name string, data []byte, priority Priority) error {
	if priority != UseHeadroom {
		if err := platform.CheckFreeBytes(holder.disk, holder.headroomBytes+int64(len(data))); err != nil {
			return err
		}
	}
	deadline := holder.environment.Scheduler.Uptime() + computeTimeout(int64(len(data)))
	checksums := EncodeChecksums(name, data)
	// A repeated request must not truncate a committed copy, so the file is renamed into place.
	temporaryName := fmt.Sprintf("%016x%s", holder.environment.Scheduler.GenerateRandom(), temporarySuffix)
	file, err := holder.disk.Create(temporaryName)
	if err != nil {
		return err
	}
	_, dataErr := file.WriteAt(data, 0)
	_, checksumErr := file.WriteAt(checksums, int64(len(data)))
	if err = errors.Join(dataErr, checksumErr, file.Sync(), file.Close()); holder.environment.Scheduler.Uptime() > deadline {
		err = os.ErrDeadlineExceeded // The caller has moved on, and its retries would each leave a copy.
	}
	if err == nil {
		failpoint.Reach(failpoint.ObjectBeforeRename)
		err = holder.disk.Rename(temporaryName, formatFileName(name))
	}
	if err != nil {
		return errors.Join(err, holder.disk.Remove(temporaryName))
	}
	if err := holder.disk.Sync(); err != nil {
		return err
	}
	holder.setVerified(name, true)
	return nil
}

func checkRange(object *state.Object, offset, size int64) error {
	if offset < 0 || size < 0 || size > object.Size-offset {
		return fmt.Errorf("read object %s: offset=%d size=%d is outside its %d bytes", object.Name, offset, size, object.Size)
	}
	return nil
}

func (holder *Holder) readCopy(object *state.Object, offset, size int64) ([]byte, error) {
	if err := checkRange(object, offset, size); err != nil {
		return nil, err
	}
	data, err := holder.readChunks(object, offset/chunkBytes, (offset+size+chunkBytes-1)/chunkBytes)
	if err != nil {
		holder.setVerified(object.Name, false)
		return nil, fmt.Errorf("read object %s: %w", object.Name, err)
	}
	return data[offset%chunkBytes:][:size], nil
}

func (holder *Holder) readChunks(object *state.Object, firstChunk, endChunk int64) ([]byte, error) {
	file, err := holder.disk.Open(formatFileName(object.Name))
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(endChunk*chunkBytes, object.Size)-firstChunk*chunkBytes)
	checksums := make([]byte, (endChunk-firstChunk)*checksumBytes)
	_, dataErr := file.ReadAt(data, firstChunk*chunkBytes)
	_, checksumErr := file.ReadAt(checksums, object.Size+firstChunk*checksumBytes)
	if err := errors.Join(dataErr, checksumErr, file.Close()); err != nil {
		return nil, err
	}
	nameChecksum, chunkIndex := crc32.Checksum([]byte(object.Name), codec.CRCTable), firstChunk
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := verifyChunk(nameChecksum, chunkIndex, chunk, checksums); err != nil {
			return nil, err
		}
		checksums, chunkIndex = checksums[checksumBytes:], chunkIndex+1
	}
	return data, nil
}

func (holder *Holder) removeCopy(name string) error {
	holder.setVerified(name, false)
	if err := holder.disk.Remove(formatFileName(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (holder *Holder) listCopies() ([]string, error) {
	fileNames, err := holder.disk.List()
	var names []string
	for _, fileName := range fileNames {
		if name, isCopy := strings.CutSuffix(fileName, fileSuffix); isCopy {
			names = append(names, name)
		}
	}
	return names, err
}

func (holder *Holder) setVerified(name string, verified bool) {
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	if verified {
		holder.verifiedAt[name] = holder.environment.Scheduler.Uptime()
	} else {
		delete(holder.verifiedAt, name)
	}
}

func (holder *Holder) getVerificationTime(name string) (uptime time.Duration, verified bool) {
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	uptime, verified = holder.verifiedAt[name]
	return uptime, verified
}

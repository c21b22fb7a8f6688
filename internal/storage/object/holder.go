// Package object stores immutable, checksummed objects on two workers each, or in object storage.
package object

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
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

// Holder stores this node's copies. On a node that is no longer a worker it only serves them.
type Holder struct {
	environment   *state.Environment
	disk          platform.Disk
	headroomBytes int64
	// admittedBytes is the size of the writes that reserveSpace has admitted and that have not ended.
	admittedBytes atomic.Int64
	allowance     atomic.Pointer[spaceAllowance]
	copies        copyIndex
	outlines      outlineCache
	// failedReadCount counts the verified copies whose read has failed.
	failedReadCount atomic.Int64
	lastIOError     atomic.Pointer[timedError]

	mutex sync.Mutex
	// pinnedAt holds the uptime at which a reader last renewed its pin of each snapshot revision.
	pinnedAt map[meta.Revision]time.Duration
}

// OpenHolder serves the copies in disk. No write uses its last headroomBytes.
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
	holder := &Holder{environment: environment, disk: disk, headroomBytes: headroomBytes, pinnedAt: map[meta.Revision]time.Duration{}}
	holder.copies.entries, holder.outlines.MaxBytes = map[string]copyEntry{}, maxOutlineCacheBytes
	environment.Network.Handle(transport.MethodPutObject, holder.handlePut)
	environment.Network.Handle(transport.MethodReadObject, holder.handleRead)
	environment.Network.Handle(transport.MethodSearchObjects, holder.handleSearch)
	environment.Network.Handle(transport.MethodDiscardObject, func(name []byte) ([]byte, error) { return nil, holder.removeCopy(string(name)) })
	transport.HandleJSON(environment.Network, transport.MethodPinSnapshot, holder.handlePin)
	transport.HandleJSON(environment.Network, transport.MethodListCopies, holder.handleList)
	transport.HandleJSON(environment.Network, transport.MethodMeasureCopy, holder.measureCopy)
	return holder, nil
}

func formatFileName(name string) string { return strings.ReplaceAll(name, "/", "_") + fileSuffix }

// computeChecksum binds a chunk to its object and index, so a misplaced file or block is detected.
func computeChecksum(nameChecksum uint32, chunkIndex int64, chunk []byte) uint32 {
	return crc32.Update(nameChecksum+uint32(chunkIndex), codec.CRCTable, chunk)
}

var errChecksumMismatch = errors.New("checksum mismatch")

func verifyChunk(nameChecksum uint32, chunkIndex int64, chunk, checksum []byte) error {
	if computeChecksum(nameChecksum, chunkIndex, chunk) != binary.LittleEndian.Uint32(checksum) {
		return fmt.Errorf("%w at offset %d", errChecksumMismatch, chunkIndex*chunkBytes)
	}
	return nil
}

func (holder *Holder) handlePut(request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	name, incarnation, priority := decoder.ReadBytes(), decoder.ReadVarint(), Priority(decoder.ReadVarint())
	sharesHost := decoder.ReadVarint() != 0
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	if actual := int64(holder.environment.Self.Incarnation); incarnation != actual {
		return nil, fmt.Errorf("put object %s: addressed to incarnation %d, received by %d", name, incarnation, actual)
	}
	return holder.writeNewCopy(string(name), decoder.ReadRemaining(), priority, sharesHost)
}

// writeNewCopy is writeCopy for an object that is not committed yet. sharesHost is copyEntry.sharesHost.
// It returns its duration in nanoseconds as a varint.
func (holder *Holder) writeNewCopy(name string, data []byte, priority Priority, sharesHost bool) ([]byte, error) {
	startTime := holder.environment.Scheduler.Uptime()
	err := holder.writeCopy(name, data, priority)
	if err == nil && sharesHost {
		// A copy that has been discarded meanwhile must not get an entry again.
		holder.copies.updateEntry(name, func(entry *copyEntry) { entry.sharesHost = *entry != copyEntry{} })
	}
	return codec.AppendVarints(nil, int64(holder.environment.Scheduler.Uptime()-startTime)), err
}

func (holder *Holder) writeCopy(name string, data []byte, priority Priority) (err error) {
	defer func() { holder.recordIOError(err) }()
	deadline := holder.environment.Scheduler.Uptime() + computeTimeout(int64(len(data)))
	checksums := EncodeChecksums(name, data)
	release, err := holder.reserveSpace(int64(len(data)+len(checksums)), priority)
	if err != nil {
		return err
	}
	defer release()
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
	holder.markVerified(name, int64(len(data)))
	holder.markReceived(name)
	return nil
}

func checkRange(object *state.Object, offset, size int64) error {
	if offset < 0 || size < 0 || size > object.Size-offset {
		return fmt.Errorf("read object %s: offset=%d size=%d is outside its %d bytes", object.Name, offset, size, object.Size)
	}
	return nil
}

func (holder *Holder) removeCopy(name string) error {
	holder.copies.setEntry(name, copyEntry{})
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

func (holder *Holder) markVerified(name string, size int64) {
	now := holder.environment.Scheduler.Uptime()
	holder.copies.updateEntry(name, func(entry *copyEntry) {
		entry.size, entry.isVerified, entry.verifiedAt, entry.isDamaged = size, true, now, false
	})
}

func (holder *Holder) markReceived(name string) {
	now := holder.environment.Scheduler.Uptime()
	holder.copies.updateEntry(name, func(entry *copyEntry) { entry.receivedAt = now })
}

package object

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// Each copy is verified after the process starts, after a failed read, and every verificationInterval.
	verificationInterval = 24 * time.Hour
	verificationBytes    = 4 << 20
)

// environmentErrors say nothing about the contents of a file. EIO is not among them: it is how a
// disk reports a lost sector, which only a new file repairs.
var environmentErrors = []error{
	fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.ETIMEDOUT,
}

// verifyCopies verifies the copies that are due, within the pass's budget, and adds their state to summary.
func (maintainer *Maintainer) verifyCopies(objects []*state.Object, localNames []string, summary *PassSummary) error {
	holder := maintainer.client.local
	var failure error
	summary.IsVerified, summary.VerifiedAt = true, holder.environment.Scheduler.Uptime()
	for _, object := range rotateAfter(objects, maintainer.lastFailedVerification) {
		if !slices.Contains(object.Holders, holder.environment.Self.ID) {
			continue
		}
		if _, exists := slices.BinarySearch(localNames, object.Name); exists {
			holder.copies.updateEntry(object.Name, func(entry *copyEntry) { entry.size = object.Size })
		} else {
			holder.copies.setEntry(object.Name, copyEntry{})
		}
		if err := maintainer.verifyCopy(object); err != nil {
			failure, maintainer.lastFailedVerification = cmp.Or(failure, err), object.Name
		}
		entry := holder.copies.getEntry(object.Name)
		summary.IsVerified = summary.IsVerified && entry.isVerified
		summary.VerifiedAt = min(summary.VerifiedAt, entry.verifiedAt)
	}
	return failure
}

// verifyCopy reads this worker's copy if verification is due, and replaces it if it is damaged.
func (maintainer *Maintainer) verifyCopy(object *state.Object) error {
	holder := maintainer.client.local
	entry := holder.copies.getEntry(object.Name)
	isDue := !entry.isVerified || holder.environment.Scheduler.Uptime()-entry.verifiedAt >= verificationInterval
	if !isDue || maintainer.remainingBytes <= 0 {
		return nil
	}
	for offset := int64(0); offset < object.Size; offset += verificationBytes {
		data, err := holder.readCopy(object, offset, min(verificationBytes, object.Size-offset))
		if slices.ContainsFunc(environmentErrors, func(target error) bool { return errors.Is(err, target) }) {
			return err // The copy stays unverified, so the next pass reads it again.
		}
		if err != nil {
			isDamaged := !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) // A failing disk may recover.
			holder.copies.updateEntry(object.Name, func(entry *copyEntry) { entry.isDamaged = isDamaged })
			holder.environment.Logger.Warn("repairing a copy", "error", err)
			return maintainer.fetchCopy(object)
		}
		maintainer.remainingBytes -= int64(len(data))
	}
	holder.markVerified(object.Name, object.Size)
	return nil
}

// fetchCopy writes this worker's copy. An existing file is replaced only by the whole object, after
// that has passed its checksums and is durable, so a repair that fails or was not needed loses nothing.
func (maintainer *Maintainer) fetchCopy(object *state.Object) error {
	data, err := maintainer.client.Read(object, 0, object.Size)
	if err != nil {
		data = maintainer.client.readUnlistedCopy(object)
	}
	if err != nil && data == nil {
		maintainer.remainingBytes -= maxBytesPerPass / 4 // The failure may have taken a whole timeout.
		return err
	}
	maintainer.remainingBytes -= object.Size
	defer failpoint.Reach(failpoint.RepairCopyWritten)
	return maintainer.client.local.writeCopy(object.Name, data, PriorityCompletion)
}

// readUnlistedCopy returns the object's data from a worker that is not its holder, or nil.
// Garbage collection keeps such a copy while a listed one is unreadable, and it may be the last.
func (client *Client) readUnlistedCopy(object *state.Object) []byte {
	for _, worker := range client.environment.View.Get().Workers {
		if worker.Unreachable || slices.Contains(object.Holders, worker.ID) {
			continue
		}
		if data, err := client.readCopy(worker, object, 0, object.Size); err == nil {
			return data
		}
	}
	return nil
}

package object

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// Each copy is verified after the process starts, after a failed read, and every verificationInterval.
	verificationInterval = 24 * time.Hour
	verificationBytes    = 4 << 20
	// passesPerInterval passes suffice for the periodic verification of a disk of any size. That is one per 21 s.
	passesPerInterval = 4096
	// urgentPassDuration is for how long a pass verifies and repairs unverified copies, whatever their size.
	urgentPassDuration = 2 * MaintenanceInterval
	// maxFailuresPerPass limits the duration of a pass, because each failure may take a whole timeout.
	maxFailuresPerPass = 4
)

// environmentErrors say nothing about the contents of a file. EIO is not among them: it is how a
// disk reports a lost sector, which only a new file repairs.
var environmentErrors = []error{
	fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.ETIMEDOUT,
}

// The ranks of an unverified copy. Lower ones come first.
const (
	// rankAbsent is for a copy that is missing, or whose read has failed.
	rankAbsent = iota
	// rankUnverified is for results and the pipeline's objects, which are few, and on which all teams depend.
	rankUnverified
	rankUnverifiedBlock
)

// dueCopy is a copy that awaits verification.
type dueCopy struct {
	object *state.Object
	rank   int
	// failureNumber is from Maintainer.failureNumbers.
	failureNumber int64
	verifiedAt    time.Duration
	// hash differs in each process, so frequent restarts do not verify the same copies every time.
	hash uint64
}

// compareDueCopies puts the copies whose verification has failed last, and lets them take turns. Otherwise a few
// unreadable objects would use the budget of every pass, and later ones would keep one copy.
func compareDueCopies(left, right dueCopy) int {
	return cmp.Or(cmp.Compare(left.failureNumber, right.failureNumber), cmp.Compare(left.rank, right.rank),
		cmp.Compare(left.verifiedAt, right.verifiedAt), cmp.Compare(left.hash, right.hash))
}

// listDueCopies updates the index from localNames, and returns the due copies of held in the order of verification.
func (maintainer *Maintainer) listDueCopies(held []*state.Object, localNames []string) (unverified, verified []dueCopy) {
	holder := maintainer.client.local
	now, seed := holder.environment.Scheduler.Uptime(), uint64(holder.environment.Self.Incarnation)
	for _, object := range held {
		_, exists := slices.BinarySearch(localNames, object.Name)
		holder.copies.updateEntry(object.Name, func(entry *copyEntry) {
			if entry.size = object.Size; !exists {
				*entry = copyEntry{sharesHost: entry.sharesHost, receivedAt: entry.receivedAt}
			}
		})
		entry := holder.copies.getEntry(object.Name)
		due := dueCopy{
			object: object, rank: rankUnverified, failureNumber: maintainer.failureNumbers[object.Name],
			hash: xxh3.HashStringSeed(object.Name, seed),
		}
		switch {
		case entry.isVerified:
			if due.verifiedAt = entry.verifiedAt; now-entry.verifiedAt >= verificationInterval {
				verified = append(verified, due)
			}
			continue
		case !exists || entry.hasFailedRead():
			due.rank = rankAbsent
		case strings.HasPrefix(object.Name, string(state.CollectionBlocks)):
			due.rank = rankUnverifiedBlock
		}
		unverified = append(unverified, due)
	}
	slices.SortFunc(unverified, compareDueCopies)
	slices.SortFunc(verified, compareDueCopies)
	return unverified, verified
}

// verifyCopies verifies those of held that are due, within the pass's budget, and adds their state to summary.
func (maintainer *Maintainer) verifyCopies(held []*state.Object, localNames []string, summary *PassSummary) error {
	holder := maintainer.client.local
	unverified, verified := maintainer.listDueCopies(held, localNames)
	if len(unverified) == 0 {
		maintainer.failureNumbers = nil
	}
	summary.IsVerified, summary.VerifiedAt = true, holder.environment.Scheduler.Uptime()
	// The cluster is not redundant until these are verified, so only the disk and the network limit their rate.
	failure := maintainer.verifyInOrder(unverified, summary.VerifiedAt+urgentPassDuration)
	maintainer.remainingBytes = max(maxBytesPerPass, holder.copies.getTotalBytes()/passesPerInterval)
	failure = cmp.Or(failure, maintainer.verifyInOrder(verified, 0))
	for _, object := range held {
		entry := holder.copies.getEntry(object.Name)
		summary.IsVerified = summary.IsVerified && entry.isVerified
		summary.VerifiedAt = min(summary.VerifiedAt, entry.verifiedAt)
	}
	return failure
}

// verifyInOrder verifies copies until both remainingBytes is used and the uptime has reached deadline.
func (maintainer *Maintainer) verifyInOrder(copies []dueCopy, deadline time.Duration) (failure error) {
	lastFailureNumber := maintainer.failureCount + maxFailuresPerPass
	for _, due := range copies {
		isExhausted := maintainer.remainingBytes <= 0 && maintainer.client.environment.Scheduler.Uptime() >= deadline
		if isExhausted || maintainer.failureCount == lastFailureNumber {
			break
		}
		if err := maintainer.verifyCopy(due.object); err != nil {
			if maintainer.failureNumbers == nil {
				maintainer.failureNumbers = map[string]int64{}
			}
			maintainer.failureCount++
			failure, maintainer.failureNumbers[due.object.Name] = cmp.Or(failure, err), maintainer.failureCount
		}
	}
	return failure
}

// verifyCopy reads this worker's copy, and replaces it if it is damaged.
func (maintainer *Maintainer) verifyCopy(object *state.Object) error {
	holder := maintainer.client.local
	for offset := int64(0); offset < object.Size; offset += verificationBytes {
		data, err := holder.readCopy(object, offset, min(verificationBytes, object.Size-offset))
		if slices.ContainsFunc(environmentErrors, func(target error) bool { return errors.Is(err, target) }) {
			return err // The copy stays unverified, so the next pass reads it again.
		}
		if err != nil {
			isDamaged := !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) // A failing disk may recover.
			holder.copies.updateEntry(object.Name, func(entry *copyEntry) { entry.isDamaged = isDamaged })
			holder.environment.Logger.Warn("repairing a copy", "error", err)
			maintainer.remainingBytes -= object.Size
			return maintainer.client.fetchCopy(object)
		}
		maintainer.remainingBytes -= int64(len(data))
	}
	holder.markVerified(object.Name, object.Size)
	return nil
}

// fetchCopy writes this worker's copy. An existing file is replaced only by the whole object, after
// that has passed its checksums and is durable, so a repair that fails or was not needed loses nothing.
func (client *Client) fetchCopy(object *state.Object) error {
	data, err := client.Read(object, 0, object.Size)
	if err != nil {
		if data = client.readUnlistedCopy(object); data == nil {
			return err
		}
	}
	defer failpoint.Reach(failpoint.RepairCopyWritten)
	return client.local.writeCopy(object.Name, data, PriorityCompletion)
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

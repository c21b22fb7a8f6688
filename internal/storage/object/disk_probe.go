package object

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"
)

const (
	probeFileName = "probe" + temporarySuffix
	// ioErrorTTL is how long an I/O error is reported. A failing disk often passes the probes between its errors.
	ioErrorTTL = 10 * time.Minute
)

type timedError struct {
	err    error
	uptime time.Duration
}

// ProbeDisk creates, writes, syncs and deletes a file. Calls must not overlap.
func (holder *Holder) ProbeDisk() (err error) {
	defer func() { holder.recordIOError(err) }()
	file, err := holder.disk.Create(probeFileName)
	if errors.Is(err, fs.ErrExist) { // An earlier probe has failed to delete it.
		file, err = holder.disk.Open(probeFileName)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, blockBytes), 0)
	return cmp.Or(err, file.Sync(), file.Close(), holder.disk.Remove(probeFileName))
}

// recordIOError keeps err for FindRecentIOError if the device has caused it.
func (holder *Holder) recordIOError(err error) {
	if errors.Is(err, syscall.EIO) {
		holder.lastIOError.Store(&timedError{err: err, uptime: holder.environment.Scheduler.Uptime()})
	}
}

// FindRecentIOError returns nil unless the disk has returned an I/O error within ioErrorTTL.
func (holder *Holder) FindRecentIOError() error {
	last := holder.lastIOError.Load()
	if last == nil || holder.environment.Scheduler.Uptime()-last.uptime > ioErrorTTL {
		return nil
	}
	return fmt.Errorf("the disk has returned an I/O error in the last %s: %w", ioErrorTTL, last.err)
}

package security

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// reloadInterval is the longest time for which a change to a file goes unnoticed.
const reloadInterval = time.Second

// reloader caches a value that is parsed from files. It reads them only when the value is used, so
// an idle node does no work.
type reloader[Value any] struct {
	paths  []string
	parse  func(contents [][]byte) (Value, error)
	logger *slog.Logger
	// restrict, unless nil, returns what remains of value while the only file has invalidContent, which is empty if the
	// file is missing or access to it is denied.
	restrict func(value Value, invalidContent []byte) Value

	mutex sync.Mutex
	// value was parsed from contents, which has one element per path.
	value     Value
	contents  [][]byte
	readAt    time.Time
	isFailing bool
	// isMissing is true if the last read did not find the only file.
	isMissing bool
	// restricted, unless nil, is used instead of value.
	restricted *Value
}

func newReloader[Value any](logger *slog.Logger, parse func(contents [][]byte) (Value, error), paths ...string) (*reloader[Value], error) {
	created := &reloader[Value]{paths: paths, parse: parse, logger: logger}
	return created, created.readFiles()
}

func (reloader *reloader[Value]) readFiles() (err error) {
	reloader.readAt = time.Now()
	contents := make([][]byte, len(reloader.paths))
	for index, path := range reloader.paths {
		if contents[index], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, reloader.contents, bytes.Equal) {
		return nil
	}
	value, err := reloader.parse(contents)
	if err != nil {
		return err
	}
	if reloader.contents != nil {
		reloader.logger.Info("reloaded a file", "path", reloader.paths[0])
	}
	reloader.value, reloader.contents = value, contents
	return nil
}

// getValue returns the value of the newest valid contents, after any restriction.
func (reloader *reloader[Value]) getValue() Value {
	reloader.mutex.Lock()
	defer reloader.mutex.Unlock()
	if time.Since(reloader.readAt) >= reloadInterval {
		err := reloader.readFiles()
		if err != nil && !reloader.isFailing {
			message := "could not reload a file, so its previous contents stay in use"
			if reloader.restrict != nil {
				message = "could not reload a file, so only the previous entries that it still lists stay in use"
			}
			reloader.logger.Error(message, "path", reloader.paths[0], "error", err)
		}
		if reloader.isFailing = err != nil; !reloader.isFailing {
			reloader.restricted, reloader.isMissing = nil, false
		} else if reloader.restrict != nil {
			reloader.updateRestriction()
		}
	}
	if reloader.restricted != nil {
		return *reloader.restricted
	}
	return reloader.value
}

// updateRestriction changes nothing during a write, or after an error that is no property of the file.
func (reloader *reloader[Value]) updateRestriction() {
	content, err := os.ReadFile(reloader.paths[0])
	wasMissing := reloader.isMissing
	reloader.isMissing = errors.Is(err, fs.ErrNotExist)
	isConclusive := err == nil || reloader.isMissing || errors.Is(err, fs.ErrPermission)
	if (wasMissing && reloader.isMissing) || (isConclusive && !isRecentlyModified(reloader.paths[0])) {
		reloader.restricted = new(reloader.restrict(reloader.value, content))
	}
}

// isRecentlyModified reports whether a copy or an editor may be writing path. For a missing file it checks the directory.
func isRecentlyModified(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		info, err = os.Stat(filepath.Dir(path))
	}
	return err == nil && time.Since(info.ModTime()).Abs() < reloadInterval
}

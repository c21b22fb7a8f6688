package roles

import (
	"errors"

	"github.com/spanfold/spanfold/internal/meta"
)

var errDryRun = errors.New("the transaction was not sent")

// dryRunStore refuses every write.
type dryRunStore struct{ meta.Store }

func (dryRunStore) Commit([]meta.Condition, []meta.Write) (meta.Revision, error) { return 0, errDryRun }

// CheckRegistration returns the error with which the registration of a node would fail. It writes no metadata.
func CheckRegistration(options Options) error {
	options.Meta = dryRunStore{options.Meta}
	if err := NewNode(options).registerSelf(); !errors.Is(err, errDryRun) {
		return err
	}
	return nil
}

// IsRegistrationRefused reports whether err is a failure of a registration that no retry ends.
func IsRegistrationRefused(err error) bool {
	return errors.Is(err, errSettingsDiffer) || errors.Is(err, errNodeIsRunning) || errors.Is(err, ErrWrongDirectory) ||
		errors.Is(err, errVersionUnsupported) || errors.Is(err, errExportsInvalid)
}

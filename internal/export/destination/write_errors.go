package destination

import (
	"errors"
	"net/http"
	"regexp"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

// Remote write 1.0 has no error codes, so these patterns match the messages of Prometheus, Mimir and Thanos.
var (
	// sampleTimePattern matches the refusal of a sample for its time. Such a sample is valid, and a setting
	// of the receiver admits it, so it is not skipped.
	sampleTimePattern = regexp.MustCompile(`out of bounds|too old|sample-timestamp-too-old|mimir-too-far-in-`)
	// duplicatePattern matches the refusal of a second sample for one series and timestamp.
	duplicatePattern = regexp.MustCompile(`duplicate[ -](sample|timestamp)`)
	// conflictCausePattern matches a status 409 for which Thanos gives the cause. Without one, the samples may only be too old.
	conflictCausePattern = regexp.MustCompile(`add \d+ \w+: `)
	// Messages quote label values, which can contain any of the phrases above.
	mimirErrorIDPattern = regexp.MustCompile(`\(err-mimir-[a-z-]+\)`)
	quotedLabelsPattern = regexp.MustCompile(`\{\w+=.*`)
)

// classifyWriteError returns a *export.RejectedError if err reports invalid samples.
func classifyWriteError(err error) error {
	isConflict := exporter.GetHTTPStatusCode(err) == http.StatusConflict && conflictCausePattern.MatchString(err.Error())
	if !isConflict && !errors.Is(err, otlp.ErrRejected) {
		return err
	}
	cause := mimirErrorIDPattern.FindString(err.Error())
	if cause == "" {
		cause = quotedLabelsPattern.ReplaceAllString(err.Error(), "")
	}
	if sampleTimePattern.MatchString(cause) {
		return errors.New(err.Error() + ": raise the receiver's out_of_order_time_window, or set --remote-write-max-age")
	}
	return &export.RejectedError{Message: err.Error(), IsDuplicate: duplicatePattern.MatchString(cause)}
}

package destination

import (
	"cmp"
	"errors"
	"net/http"
	"regexp"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

// Remote write 1.0 has no error codes, so these patterns match the messages of Prometheus, Mimir and Thanos.
var (
	// futurePattern matches the refusal of a sample that the receiver will accept later.
	futurePattern = regexp.MustCompile(`too far in the future|mimir-too-far-in-future`)
	tooOldPattern = regexp.MustCompile(`out of bounds|too old|sample-timestamp-too-old|mimir-too-far-in-past`)
	// outOfOrderWindowPattern matches the refusal that Prometheus 2.42 sends with status 500.
	outOfOrderWindowPattern = regexp.MustCompile(` "too old sample"$`)
	// partialOutOfOrderPattern matches the same refusal of Mimir and Thanos, which store the rest of the request.
	partialOutOfOrderPattern = regexp.MustCompile(`beyond the out-of-order time window|add \d+ samples: too old sample`)
	// histogramsDisabledPattern matches the refusal that Prometheus sends with status 500 unless it has the feature flag.
	histogramsDisabledPattern = regexp.MustCompile(` "native histograms are disabled"$`)
	// seriesLimitPattern matches the limits at which Mimir refuses new series, and stores the rest of the request.
	seriesLimitPattern = regexp.MustCompile(`err-mimir-max-series-per-`)
	// duplicatePattern matches the refusal of a second sample for one series and timestamp.
	duplicatePattern = regexp.MustCompile(`duplicate[ -](sample|timestamp)`)
	// outOfOrderPattern matches the refusal of a sample that is older than the newest of its series.
	outOfOrderPattern = regexp.MustCompile(`out[ -]of[ -]order`)
	// Messages quote label values, which can contain any of the phrases above.
	mimirErrorIDPattern = regexp.MustCompile(`\(err-mimir-[a-z-]+\)`)
	quotedLabelsPattern = regexp.MustCompile(`\{\w+=.*`)
)

// classifyWriteError returns a *export.RejectedError unless remote write requires a retry after err.
func classifyWriteError(err error) error {
	isServerError := exporter.GetHTTPStatusCode(err) == http.StatusInternalServerError
	if isServerError && histogramsDisabledPattern.MatchString(err.Error()) {
		const remedy = ": start Prometheus with --enable-feature=native-histograms, or give the rule explicit bounds"
		return &export.RejectedError{Message: err.Error() + remedy, IsHistogramUnsupported: true}
	}
	isTooOld := isServerError && outOfOrderWindowPattern.MatchString(err.Error())
	switch {
	case isTooOld || isDataRefused(err):
	case exporter.GetHTTPStatusCode(err) >= http.StatusInternalServerError:
		return err
	default:
		return classifyOTLPError(err)
	}
	description := quotedLabelsPattern.ReplaceAllString(err.Error(), "")
	cause := cmp.Or(mimirErrorIDPattern.FindString(err.Error()), description)
	if futurePattern.MatchString(cause) {
		return errors.New(err.Error() + ": check the clocks of the receiver and of the workers")
	}
	if tooOldPattern.MatchString(cause) {
		const remedy = ": raise the receiver's out_of_order_time_window"
		if partialOutOfOrderPattern.MatchString(description) {
			// Splitting would deliver no further sample, and a backlog that is wholly too old would never end.
			return &export.RejectedError{Message: err.Error() + remedy, PartialCount: 1, IsCountUnknown: true}
		}
		// Prometheus can refuse only the series that have newer samples, so each refused series must be isolated.
		appliesToAllSeries := !outOfOrderWindowPattern.MatchString(err.Error())
		return &export.RejectedError{Message: err.Error() + remedy, IsTooOld: appliesToAllSeries, IsOutOfOrder: !appliesToAllSeries}
	}
	return &export.RejectedError{
		Message: err.Error(), IsDuplicate: duplicatePattern.MatchString(cause),
		StoresValidData: seriesLimitPattern.MatchString(cause),
		IsOutOfOrder:    outOfOrderPattern.MatchString(cause),
	}
}

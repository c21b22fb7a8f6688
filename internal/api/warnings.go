package api

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
)

const (
	// warningPrefix is the code for a miscellaneous warning, and the agent. The quoted text follows.
	warningPrefix = "199 spanfold "
	// warningCauseHeader holds a Warning as JSON. Its values have the order of the Warning headers.
	warningCauseHeader = "Spanfold-Warning"
)

// WarningCause classifies a Warning.
type WarningCause string

// The causes of docs/reference/api.md.
const (
	WarningStall      WarningCause = "stall"
	WarningUnsettled  WarningCause = "unsettled"
	WarningOutage     WarningCause = "outage"
	WarningRefusal    WarningCause = "refusal"
	WarningRejection  WarningCause = "rejection"
	WarningLoss       WarningCause = "loss"
	WarningSuspension WarningCause = "suspension"
	WarningExpiry     WarningCause = "expiry"

	WarningMissingCollectors WarningCause = "missing_collectors"
)

// Warning says why the results of the windows within [Start, End) are stale or incomplete. A bound of 0 is absent.
// Programs test Cause. Text is for people.
type Warning struct {
	Cause WarningCause `json:"cause"`
	Start int64        `json:"start,omitempty"`
	End   int64        `json:"end,omitempty"`
	Text  string       `json:"-"`
}

// AddWarningHeaders adds the two headers of one warning. It escapes all but printable ASCII in its text.
func AddWarningHeaders(header http.Header, warning Warning) {
	encoded, _ := json.Marshal(warning) // Strings and integers always encode.
	header.Add(warningCauseHeader, string(encoded))
	AddWarningHeader(header, warning.Text)
}

// AddWarningHeader adds one Warning header. It escapes all but printable ASCII in text.
func AddWarningHeader(header http.Header, text string) {
	header.Add("Warning", warningPrefix+strconv.QuoteToASCII(text))
}

// listWarnings is the inverse of AddWarningHeaders. A Warning header of another form becomes a text without a cause.
func listWarnings(header http.Header) []Warning {
	var warnings []Warning
	causes := header.Values(warningCauseHeader)
	for _, value := range header.Values("Warning") {
		text, err := strconv.Unquote(strings.TrimPrefix(value, warningPrefix))
		warning := Warning{Text: text}
		if err != nil {
			warning.Text = value
		} else if len(causes) > 0 {
			_ = json.Unmarshal([]byte(causes[0]), &warning) // A malformed cause leaves the text.
			causes = causes[1:]
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

package promview

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
)

// maxLabelValueBytes is far below the 16 MiB at which Prometheus's label encoding panics. An attribute can exceed both.
const maxLabelValueBytes = 1 << 20

// FormatLabelValue returns the label value for the label text of a group. A long text is truncated and gets its
// hash. The result then exceeds maxLabelValueBytes, so distinct texts always have distinct values.
func FormatLabelValue(text string) string {
	if len(text) <= maxLabelValueBytes {
		return text
	}
	end := maxLabelValueBytes
	for end > maxLabelValueBytes-utf8.UTFMax && !utf8.RuneStart(text[end]) {
		end--
	}
	return fmt.Sprintf("%s...sha256:%x", text[:end], sha256.Sum256([]byte(text)))
}

// ListBoundSpellings returns the texts that a value of le or quantile can have in Prometheus: the exposition
// formats' own, which Prometheus 2 stores, the normal form of Prometheus 3, and that of its OTLP receiver.
func ListBoundSpellings(bound float64) []string {
	return []string{
		strconv.FormatFloat(bound, 'g', -1, 64),
		labels.FormatOpenMetricsFloat(bound),
		strconv.FormatFloat(bound, 'f', -1, 64),
	}
}

// FindOtherSpelling converts between the label text of a float attribute and the value that OpenTelemetry's
// exporters give it in Prometheus. They differ for infinities, and where the latter has an exponent. Other
// texts have no other spelling: "1.10" and "1.1" can be different versions.
func FindOtherSpelling(text string) (other string, hasOther bool) {
	if text == "" || !strings.ContainsRune("+-0123456789I", rune(text[0])) {
		return "", false
	}
	number, err := strconv.ParseFloat(text, 64)
	if magnitude := math.Abs(number); err != nil || magnitude == 0 || magnitude >= 1e-6 && magnitude < 1e21 {
		return "", false
	}
	decimal, exported := strconv.FormatFloat(number, 'f', -1, 64), pcommon.NewValueDouble(number).AsString()
	if text == decimal {
		return exported, true
	}
	return decimal, text == exported
}

package verify

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
)

// Outcome classifies the reply to one export attempt.
type Outcome uint8

// Outcomes of an attempt.
const (
	OutcomeInDoubt        Outcome = iota // Any retryable failure, a timeout, or no reply.
	OutcomeAcknowledged                  // Success with no rejected span.
	OutcomePartialSuccess                // Success with Attempt.RejectedSpanCount rejected spans.
	OutcomeRejected                      // A failure that clients do not retry.
)

// Attempt is one export call as the client saw it. A retry is another Attempt.
type Attempt struct {
	// Request is an uncompressed protobuf ExportTraceServiceRequest. RecordAttempt does not retain it.
	Request []byte
	// SentAt is a time before the call began, and RepliedAt a time after it ended, on one clock for all clients.
	SentAt, RepliedAt time.Time
	Outcome           Outcome
	RejectedSpanCount int64
	// Message is the text of the partial success or of the error.
	Message string
}

// History records what clients send and receive. It is safe for concurrent use. Only WaitUntilSealed
// uses a timer, and no method holds a lock while it calls the Cluster.
type History struct {
	options Options

	mutex        sync.Mutex
	attempts     []*recordedAttempt
	spoolSize    int64
	spoolError   error
	latestSecond int64 // The window of this Unix time must be sealed before Check.
	observations observations
}

// recordedAttempt is an Attempt whose Request is s2-compressed, or is nil and stored in the Spool.
type recordedAttempt struct {
	Attempt
	spoolOffset, spoolLength int64
	admissible               timeRange // The end times that the reply did not reject.
}

// timeRange is the interval [start, end) in Unix seconds.
type timeRange struct{ start, end int64 }

var unboundedRange = timeRange{math.MinInt64, math.MaxInt64}

func (bounds timeRange) contains(second int64) bool {
	return bounds.start <= second && second < bounds.end
}

var admissibleRangePattern = regexp.MustCompile(`admissible end times are \[(-?\d{1,18}), (-?\d{1,18})\)`)

func parseAdmissibleRange(message string) timeRange {
	match := admissibleRangePattern.FindStringSubmatch(message)
	if match == nil {
		return unboundedRange
	}
	// The pattern admits at most 18 digits, so parsing cannot fail.
	start, _ := strconv.ParseInt(match[1], 10, 64)
	end, _ := strconv.ParseInt(match[2], 10, 64)
	return timeRange{start, end}
}

// NewHistory returns an empty History. It must record all input that the cluster ever receives.
func NewHistory(options Options) *History {
	return &History{options: options.applyDefaults(), observations: makeObservations()}
}

// RecordAttempt adds a finished attempt. Check reports a failure to write to the Spool.
func (history *History) RecordAttempt(attempt Attempt) {
	recorded := &recordedAttempt{Attempt: attempt, admissible: parseAdmissibleRange(attempt.Message)}
	var latestSecond int64
	if attempt.Outcome == OutcomeAcknowledged || attempt.Outcome == OutcomePartialSuccess {
		latestSecond = findLatestEndSecond(attempt.Request, recorded.admissible)
	}
	if attempt.Outcome != OutcomeAcknowledged {
		// Out-of-window spans are stored by the time that the window of their arrival is sealed.
		latestSecond = max(latestSecond, attempt.RepliedAt.Unix())
	}
	compressed := s2.Encode(nil, attempt.Request)
	recorded.Request = nil

	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.latestSecond = max(history.latestSecond, latestSecond)
	history.attempts = append(history.attempts, recorded)
	if history.options.Spool == nil {
		recorded.Request = append(recorded.Request, compressed...) // Drops the encoder's spare capacity.
		return
	}
	recorded.spoolOffset, recorded.spoolLength = history.spoolSize, int64(len(compressed))
	history.spoolSize += recorded.spoolLength
	if _, err := history.options.Spool.WriteAt(compressed, recorded.spoolOffset); err != nil {
		history.spoolError = fmt.Errorf("write request to spool at offset %d: %w", recorded.spoolOffset, err)
	}
}

func (history *History) loadRequest(attempt *recordedAttempt) ([]byte, error) {
	compressed := attempt.Request
	if history.options.Spool != nil {
		compressed = make([]byte, attempt.spoolLength)
		if _, err := history.options.Spool.ReadAt(compressed, attempt.spoolOffset); err != nil {
			return nil, fmt.Errorf("read request from spool at offset %d: %w", attempt.spoolOffset, err)
		}
	}
	return s2.Decode(nil, compressed)
}

package load

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const recordVersion = 1

// Outcome classifies the reply to one attempt.
type Outcome string

// Outcomes of an attempt.
const (
	OutcomeAcknowledged Outcome = "acknowledged" // Success, except for Attempt.RejectedSpanCount spans.
	OutcomeRefused      Outcome = "refused"      // Backpressure: a retryable status with a retry delay.
	OutcomeInDoubt      Outcome = "in_doubt"     // A timeout, a connection failure or another retryable status.
	OutcomeRejected     Outcome = "rejected"     // A status that clients do not retry.
)

// Attempt is one export call. A retry is another Attempt.
type Attempt struct {
	workload.RequestID
	Endpoint          string  `json:"endpoint"`
	SpanCount         int64   `json:"span_count"`
	DueUnixNanos      int64   `json:"due_unix_nanos"`
	SentUnixNanos     int64   `json:"sent_unix_nanos"`
	RepliedUnixNanos  int64   `json:"replied_unix_nanos"`
	Outcome           Outcome `json:"outcome"`
	RejectedSpanCount int64   `json:"rejected_span_count,omitempty"`
	Message           string  `json:"message,omitempty"`
	RetryCount        int     `json:"retry_count,omitempty"`  // Earlier attempts of this copy of the spans.
	IsRetried         bool    `json:"is_retried,omitempty"`   // Another attempt follows, unless the run is interrupted.
	IsDuplicate       bool    `json:"is_duplicate,omitempty"` // The spans are a planned second copy.
}

// ComputeLatency returns the time from the due time to the reply.
func (attempt *Attempt) ComputeLatency() time.Duration {
	return time.Duration(attempt.RepliedUnixNanos - attempt.DueUnixNanos)
}

// recordHeader is the first line of a record.
type recordHeader struct {
	Version        int             `json:"version"`
	StartUnixNanos int64           `json:"start_unix_nanos"`
	Config         workload.Config `json:"config"`
}

// RecordWriter writes a record: JSON lines with a header, then one Attempt per line.
type RecordWriter struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
	err     error // The first write error.
}

// NewRecordWriter starts the record of fleet's traffic.
func NewRecordWriter(output io.Writer, fleet *workload.Fleet) *RecordWriter {
	buffer := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffer)
	header := recordHeader{Version: recordVersion, StartUnixNanos: fleet.Start().UnixNano(), Config: fleet.Config()}
	return &RecordWriter{buffer: buffer, encoder: encoder, err: encoder.Encode(header)}
}

// WriteAttempt appends one attempt. Flush reports a failure.
func (writer *RecordWriter) WriteAttempt(attempt Attempt) {
	if writer.err == nil {
		writer.err = writer.encoder.Encode(attempt)
	}
}

// Flush writes buffered lines and returns the first error of any write.
func (writer *RecordWriter) Flush() error {
	if err := cmp.Or(writer.err, writer.buffer.Flush()); err != nil {
		return fmt.Errorf("write record: %w", err)
	}
	return nil
}

// ReadRecord returns the fleet and the attempts of a record, which are the arguments of Replay.
func ReadRecord(input io.Reader) (*workload.Fleet, []Attempt, error) {
	decoder := json.NewDecoder(input)
	var header recordHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, nil, fmt.Errorf("read record header: %w", err)
	}
	if header.Version != recordVersion {
		return nil, nil, fmt.Errorf("record version is %d, expected %d", header.Version, recordVersion)
	}
	fleet, err := workload.NewFleet(header.Config, time.Unix(0, header.StartUnixNanos))
	if err != nil {
		return nil, nil, fmt.Errorf("read record header: %w", err)
	}
	var attempts []Attempt
	for {
		var attempt Attempt
		lineNumber := len(attempts) + 2
		switch err := decoder.Decode(&attempt); {
		case errors.Is(err, io.EOF):
			return fleet, attempts, nil
		case err != nil:
			return nil, nil, fmt.Errorf("read record line %d: %w", lineNumber, err)
		case !fleet.Contains(attempt.RequestID):
			return nil, nil, fmt.Errorf("read record line %d: request %+v is not in the workload", lineNumber, attempt.RequestID)
		}
		attempts = append(attempts, attempt)
	}
}

// Replay regenerates the protobuf request of each attempt. It sorts attempts in place by block, then by
// send time, so that each block is planned once. request is valid only during the call of visit.
func Replay(fleet *workload.Fleet, attempts []Attempt, visit func(attempt Attempt, request []byte) error) error {
	slices.SortFunc(attempts, func(first, second Attempt) int {
		return cmp.Or(cmp.Compare(first.BlockIndex, second.BlockIndex), cmp.Compare(first.SentUnixNanos, second.SentUnixNanos))
	})
	block := fleet.NewBlock()
	var request []byte
	for index, attempt := range attempts {
		if index == 0 || attempt.BlockIndex != attempts[index-1].BlockIndex {
			block.Plan(attempt.BlockIndex)
		}
		request = block.AppendRequest(request[:0], attempt.RequestID)
		if err := visit(attempt, request); err != nil {
			return err
		}
	}
	return nil
}

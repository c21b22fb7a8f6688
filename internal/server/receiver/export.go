package receiver

import (
	"errors"
	"io"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
)

// fullBatchSpanCount is the default maxExportBatchSize of the OpenTelemetry SDKs, which have one export in flight.
const fullBatchSpanCount = 512

// call is a request whose header was accepted. It ends with exactly one call of finish or fail.
type call interface {
	// addData consumes the next part of the body.
	addData(data []byte) error
	// finish follows the last part of the body. It calls respond exactly once, possibly later on another goroutine.
	finish(respond func(response))
	// fail returns the response for err.
	fail(err error) response
}

// export is the part of an export call that gRPC and HTTP share.
type export struct {
	receiver    *Receiver
	connection  *connection
	reservation reservation
	// body is complete before it is decompressed, which separates network failures (retryable) from corrupt data.
	body   buffer
	codec  *compression.Codec // Nil if body is not compressed.
	isJSON bool
	// declaredBytes is the length of body according to the client, or negative if that is unknown.
	declaredBytes int64
	isAdmitted    bool
	// encodeResult returns the transport's response.
	encodeResult func(otlp.Outcome, error) response
}

func (e *export) initialize(c *connection, encodeResult func(otlp.Outcome, error) response) {
	e.receiver, e.connection, e.encodeResult = c.receiver, c, encodeResult
	e.reservation.budget, e.body.reservation = &c.receiver.budget, &e.reservation
}

func (e *export) fail(err error) response { return e.conclude(otlp.Outcome{}, err) }

// conclude releases the memory of the request, records its result, and returns its response.
func (e *export) conclude(outcome otlp.Outcome, err error) response {
	e.body.releaseMemory()
	if socket := e.connection.source.batched; socket != nil && outcome.AcceptedSpanCount >= fullBatchSpanCount {
		socket.RecordFullBatch()
	}
	reply := e.encodeResult(outcome, err)
	reply.endsConnection = e.receiver.finishRequest(err) || reply.endsConnection
	return reply
}

// appendBody takes the next part of the body. It asks for admission as soon as it has the prefix that names the sender.
func (e *export) appendBody(data []byte) error {
	if missingBytes := max(prefixBytes-len(e.body.data), 0); e.awaitsEarlyAdmission() && len(data) >= missingBytes {
		if err := e.body.appendData(data[:missingBytes]); err != nil {
			return err
		}
		if err := e.requestAdmission(); err != nil {
			return err
		}
		data = data[missingBytes:]
	}
	return e.body.appendData(data)
}

// readBody is appendBody for all of source.
func (e *export) readBody(source io.Reader) error {
	if e.awaitsEarlyAdmission() {
		if err := e.body.readAll(io.LimitReader(source, prefixBytes)); err != nil {
			return err
		}
		if err := e.requestAdmission(); err != nil {
			return err
		}
	}
	return e.body.readAll(source)
}

// submitBody decodes the complete body and passes it to the sink, unless that is overloaded.
func (e *export) submitBody(respond func(response)) {
	if socket := e.connection.source.batched; socket != nil {
		socket.RecordRequest()
	}
	e.declaredBytes = int64(len(e.body.data))
	if err := e.requestAdmission(); err != nil {
		respond(e.fail(err))
		return
	}
	if !e.connection.startDecoder(e.estimateDecodedBytes()) {
		e.decodeAndSubmit(respond)
		return
	}
	go func() {
		e.decodeAndSubmit(respond)
		e.receiver.finishDecoder()
	}()
}

func (e *export) decodeAndSubmit(respond func(response)) {
	var err error
	if e.codec != nil {
		err = decompressBody(&e.body, e.codec)
	}
	if err == nil && e.isJSON && len(e.body.data) > 0 {
		err = e.body.convertData(otlp.ConvertJSONToProto)
	}
	if err != nil {
		respond(e.fail(err))
		return
	}
	if socket := e.connection.source.batched; socket != nil {
		socket.RecordSender(hashSender(e.body.data))
	}
	e.submitProtobuf(respond, true)
}

// submitProtobuf passes body to the sink. If it is malformed, the spans that are not are passed again.
func (e *export) submitProtobuf(respond func(response), isFirstAttempt bool) {
	r, countedBytes := e.receiver, int64(min(max(cap(e.body.data), minBufferBytes), maxCountedBytes))
	r.submittedBytes.Add(countedBytes)
	r.sink.Submit(e.body.data, func(outcome otlp.Outcome, sinkErr error) {
		r.submittedBytes.Add(-countedBytes)
		if !isFirstAttempt || !errors.Is(sinkErr, otlp.ErrMalformed) {
			respond(e.conclude(outcome, r.markNodeRefusal(sinkErr)))
		} else if err := e.body.convertData(otlp.RejectInvalidSpans); err != nil {
			respond(e.fail(err))
		} else {
			e.submitProtobuf(respond, false)
		}
	})
}

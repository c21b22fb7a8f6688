package receiver

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
)

// serveHTTP1 reads the requests of c. Responses must be in order, so it has at most one request in the sink.
func serveHTTP1(c *connection) {
	var unanswered sync.WaitGroup
	defer unanswered.Wait()
	for c.beginRequest() {
		unanswered.Add(1)
		if !c.serveRequest(unanswered.Done) {
			return
		}
		// The reader waits in the socket, because that is how the poller learns that the batch is complete.
		c.source.expectsInput = false
		if !c.waitForRequest() {
			return
		}
		c.source.expectsInput = true
		unanswered.Wait()
	}
}

// waitForRequest skips the line breaks that some clients send after a body, and reports whether more input follows.
func (c *connection) waitForRequest() bool {
	for {
		next, err := c.input.ReadByte()
		if next != '\r' && next != '\n' {
			return err == nil && c.input.UnreadByte() == nil
		}
	}
}

// beginRequest reports whether the connection takes another request. It ends at maxOutputBytes, which only a client
// reaches that pipelines requests without reading the responses.
func (c *connection) beginRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEnding && !c.usesHTTP1 {
		c.cancelFirstRequestTimeout()
	}
	c.lastUseTime = time.Now()
	c.usesHTTP1, c.hasRequest, c.readDeadline = true, true, c.lastUseTime.Add(transferTimeout)
	return !c.isClosing && c.output.Len() <= maxOutputBytes
}

func (c *connection) finishUpload() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = time.Now().Add(idleTimeout)
}

// serveRequest reads one request, and reports whether it has reached its end. It calls onResponse exactly once,
// possibly after it has returned.
func (c *connection) serveRequest(onResponse func()) (isComplete bool) {
	c.limit.N = maxHeaderBytes - int64(c.input.Buffered())
	request, err := http.ReadRequest(c.input)
	isAtLimit := c.limit.N <= 0
	c.limit.N = math.MaxInt64
	if err != nil {
		c.refuseHeader(isAtLimit)
		onResponse()
		return false
	}
	respond := func(reply response) {
		c.sendHTTP1Response(request, reply)
		onResponse()
	}
	awaitsContinue := request.ProtoAtLeast(1, 1) && expectsContinue(request.Header)
	call, refusal := c.startHTTPCall(request)
	if call == nil {
		// A client that awaits 100 Continue may or may not send its body, so the next request cannot be found.
		refusal.endsConnection = refusal.endsConnection || awaitsContinue
		return c.refuseBody(request, refusal, respond)
	}
	if awaitsContinue {
		c.mutex.Lock()
		c.output.WriteString("HTTP/1.1 100 Continue\r\n\r\n")
		c.unlockAndFlush()
	}
	if err := call.readBody(request.Body); err != nil {
		isReadError := errors.As(err, new(readError))
		if isReadError && !c.source.hasFailed { // The socket works, so the chunked encoding is invalid.
			err = fmt.Errorf("%w: %w", otlp.ErrMalformed, err)
		}
		refusal = call.fail(fmt.Errorf("read request body: %w", err))
		refusal.endsConnection = refusal.endsConnection || isReadError
		return c.refuseBody(request, refusal, respond)
	}
	c.finishUpload()
	call.finish(respond)
	return true
}

func expectsContinue(header http.Header) bool {
	return strings.EqualFold(header.Get("Expect"), "100-continue")
}

// refuseHeader answers a header that is too long or malformed. An interrupted one gets no response, and so a retry.
func (c *connection) refuseHeader(isAtLimit bool) {
	reply := response{statusCode: http.StatusBadRequest, body: []byte("malformed HTTP request"), endsConnection: true}
	if isAtLimit {
		reply = newHeaderRefusal()
	} else if c.source.hasFailed {
		return
	}
	c.sendHTTP1Response(&http.Request{}, reply)
}

// refuseBody sends refusal before the end of the body. To keep the connection, it then discards the rest.
func (c *connection) refuseBody(request *http.Request, refusal response, respond func(response)) (isComplete bool) {
	refusal.endsConnection = refusal.endsConnection || refusal.statusCode == http.StatusRequestEntityTooLarge
	respond(refusal)
	if refusal.endsConnection {
		return false
	}
	_, err := io.CopyN(io.Discard, request.Body, otlp.MaxRequestBytes+1)
	c.finishUpload()
	return errors.Is(err, io.EOF)
}

// writeIdleRefusal closes an idle connection, and requires mutex. A request may be on its way, and exporters such as
// Go's retry it only if it has a response. A client without one discards the response with the connection.
func (c *connection) writeIdleRefusal() {
	c.isClosing = true
	c.output.WriteString("HTTP/1.1 503 Service Unavailable\r\nRetry-After: 0\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
}

func (c *connection) sendHTTP1Response(request *http.Request, reply response) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.hasRequest = false
	c.isClosing = c.isClosing || c.isEnding || request.Close || !request.ProtoAtLeast(1, 1) || c.shouldEnd(&reply)
	head := strconv.AppendInt(append(c.output.AvailableBuffer(), "HTTP/1.1 "...), int64(reply.statusCode), 10)
	head = append(append(head, ' '), http.StatusText(reply.statusCode)...)
	head = time.Now().UTC().AppendFormat(append(head, "\r\nDate: "...), http.TimeFormat)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(len(reply.body)), 10)
	if c.isClosing {
		head = append(head, "\r\nConnection: close"...)
	}
	for _, field := range reply.fields {
		head = append(append(append(append(head, "\r\n"...), field.Name...), ": "...), field.Value...)
	}
	c.output.Write(append(head, "\r\n\r\n"...))
	if request.Method != http.MethodHead {
		c.output.Write(reply.body)
	}
}

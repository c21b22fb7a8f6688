package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
)

const (
	maxBodyBytes = 32 << 20
	// flushBytes of lines are buffered, so an early failure still gets an error response.
	flushBytes = 64 << 10
)

func decodeBody[Body any](request *http.Request) (Body, error) {
	return decodeBodyUpTo[Body](request, maxBodyBytes)
}

func decodeBodyUpTo[Body any](request *http.Request, maxBytes int64) (Body, error) {
	var body Body
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, api.NewBadRequestError(fmt.Errorf("decode the request body of at most %d bytes: %w", maxBytes, err))
	}
	return body, nil
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	if err := json.NewEncoder(writer).Encode(body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func writeError(writer http.ResponseWriter, err error) {
	failure, isPermanent := errors.AsType[*api.Error](err)
	if !isPermanent {
		failure = &api.Error{StatusCode: http.StatusServiceUnavailable, Message: err.Error()}
	}
	writeJSON(writer, failure.StatusCode, failure)
}

func serveJSON(respond func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if body, err := respond(request); err != nil {
			writeError(writer, err)
		} else {
			writeJSON(writer, http.StatusOK, body)
		}
	}
}

// serveLines streams JSON lines. A failure after the first flush aborts the response, so a client
// cannot take a truncated response for a complete one.
func serveLines[Line any](respond func(*http.Request, func(Line) error) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/x-ndjson")
		var buffer bytes.Buffer
		encoder, hasFlushed := json.NewEncoder(&buffer), false
		flushLines := func() (err error) {
			hasFlushed = true
			_, err = buffer.WriteTo(writer)
			return err
		}
		err := respond(request, func(line Line) error {
			if err := encoder.Encode(line); err != nil || buffer.Len() < flushBytes {
				return err
			}
			return flushLines()
		})
		if err != nil && !hasFlushed {
			writeError(writer, err)
		} else if err != nil || flushLines() != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

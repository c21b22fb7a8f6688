// Package otlpfile reads files of OTLP trace requests.
//
// A file holds one or more OTLP/JSON objects separated by white space, one
// protobuf request, or the records of the OpenTelemetry Collector's file
// exporter: a 4-byte big-endian length, then a JSON or protobuf request. The
// file, and each record, may be compressed with gzip or zstd. The format is
// determined from the contents, never from the file name.
package otlpfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
)

const (
	// headerBytes is the length of the prefix that determines the format.
	headerBytes = 512
	// resourceSpansTag is the first byte of a protobuf request. It is also '\n'.
	resourceSpansTag = 0x0a
)

// ReadFile calls visit with each request in the file at path, as validated
// protobuf that visit owns, with a placeholder for each span that has an invalid
// value. It stops at the first error, which names path.
func ReadFile(path string, visit func(request []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := ReadRequests(file, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadRequests is ReadFile for the contents of source.
func ReadRequests(source io.Reader, visit func(request []byte) error) error {
	reader := requestReader{visit: visit}
	return reader.readContents(source, true)
}

type requestReader struct {
	scanner otlp.Scanner
	visit   func(request []byte) error
}

// readContents reads a whole file or, if allowRecords is false, one record.
func (r *requestReader) readContents(source io.Reader, allowRecords bool) error {
	input, header, err := peekHeader(source)
	if err != nil {
		return err
	}
	for _, codec := range []*compression.Codec{compression.Gzip, compression.Zstd} {
		if codec.HasSignature(header) {
			return r.readCompressed(input, codec, allowRecords)
		}
	}
	return r.readUncompressed(input, allowRecords)
}

func (r *requestReader) readCompressed(source io.Reader, codec *compression.Codec, allowRecords bool) error {
	decompressed, err := codec.NewReader(source)
	if err != nil {
		return fmt.Errorf("read %s header: %w", codec.Name(), err)
	}
	defer decompressed.Close()
	return r.readUncompressed(decompressed, allowRecords)
}

func (r *requestReader) readUncompressed(source io.Reader, allowRecords bool) error {
	// Neither binary format can begin with a byte order mark, so both pass unchanged.
	input, header, err := peekHeader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(header, isBinaryByte):
		return r.readJSON(input)
	case header[0] == resourceSpansTag:
		request, err := io.ReadAll(input)
		if err != nil {
			return err
		}
		return r.visitValidated(request)
	case allowRecords && header[0] <= otlp.MaxRequestBytes>>24:
		return r.readRecords(input)
	default:
		return fmt.Errorf("data begins with % .8x, expected OTLP/JSON, a protobuf request or records with a 4-byte big-endian length", header)
	}
}

func (r *requestReader) readJSON(source io.Reader) error {
	decoder := otlp.NewJSONDecoder(otlp.QuoteNonFiniteNumbers(source))
	for number := 1; ; number++ {
		value, err := decoder.ReadValue()
		if errors.Is(err, io.EOF) {
			return nil
		}
		var request []byte
		if err == nil {
			request, err = otlp.ConvertJSONToProto(value)
		}
		if err == nil {
			err = r.visitValidated(request)
		}
		if err != nil {
			return fmt.Errorf("JSON request %d: %w", number, err)
		}
	}
}

func (r *requestReader) readRecords(source io.Reader) error {
	for number := 1; ; number++ {
		var length uint32
		err := binary.Read(source, binary.BigEndian, &length)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = r.readRecord(source, int64(length))
		}
		if err != nil {
			return fmt.Errorf("record %d: %w", number, err)
		}
	}
}

func (r *requestReader) readRecord(source io.Reader, length int64) error {
	record, err := io.ReadAll(io.LimitReader(source, length))
	if err != nil {
		return err
	}
	if int64(len(record)) < length {
		return fmt.Errorf("file is truncated: record has %d bytes, expected %d", len(record), length)
	}
	return r.readContents(bytes.NewReader(record), false)
}

func (r *requestReader) visitValidated(request []byte) error {
	ignoreSpan := func(*otlp.Span) error { return nil }
	if r.scanner.Validate(request, ignoreSpan) == nil {
		return r.visit(request)
	}
	request, err := otlp.RejectInvalidSpans(request)
	if err != nil {
		return err
	}
	if err := r.scanner.Validate(request, ignoreSpan); err != nil {
		return err
	}
	return r.visit(request)
}

// peekHeader returns a reader of all of source, and its first headerBytes at
// most. The header is valid until the first read.
func peekHeader(source io.Reader) (input io.Reader, header []byte, err error) {
	buffered := bufio.NewReader(source)
	if header, err = buffered.Peek(headerBytes); errors.Is(err, io.EOF) {
		err = nil
	}
	return buffered, header, err
}

// isBinaryByte reports whether value cannot occur in JSON. The first bytes alone
// are ambiguous, because a protobuf request can begin with "\n{". Its tags and
// lengths contain control characters.
func isBinaryByte(value byte) bool {
	return value < ' ' && value != '\t' && value != '\n' && value != '\r'
}

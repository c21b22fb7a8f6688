package receiver

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// response is what a connection sends for a call.
type response struct {
	statusCode int
	fields     []hpack.HeaderField
	body       []byte
	// A gRPC response has these HPACK blocks instead of statusCode and fields. One with trailers has a body.
	headerBlock, trailerBlock []byte
	// isWatch keeps the stream open for further states of health. health is the latest one.
	isWatch bool
	health  healthStatus
	// endsConnection asks the client to reconnect.
	endsConnection bool
}

func newHeaderRefusal() response {
	return response{
		statusCode: http.StatusRequestHeaderFieldsTooLarge, endsConnection: true,
		body: fmt.Appendf(nil, "the request's header exceeds the limit of %d bytes", maxHeaderBytes),
	}
}

// encodeFields returns an HPACK block that uses no dynamic table, and so is valid on any connection at any time.
func encodeFields(fields ...hpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSizeLimit(0)
	for _, field := range fields {
		field.Name = strings.ToLower(field.Name)
		_ = encoder.WriteField(field) // Writing to a bytes.Buffer does not fail.
	}
	return block.Bytes()
}

func encodeResponseHeader(statusCode int, fields ...hpack.HeaderField) []byte {
	return encodeFields(append([]hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(statusCode)}}, fields...)...)
}

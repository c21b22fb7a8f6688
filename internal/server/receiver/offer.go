package receiver

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"regexp"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
)

const (
	// typicalCompressionRatio is about that of gzip for a request of 50 spans.
	typicalCompressionRatio = 4
	// The service is sought in the first prefixBytes of a request, which compressedPrefixBytes usually yield.
	prefixBytes           = 2 << 10
	compressedPrefixBytes = 1 << 10
)

var (
	errLoadShed = fmt.Errorf("%w: it lacks CPU time or the workers are behind, so it refuses requests of its heaviest senders", errOverloaded)

	jsonServicePattern = regexp.MustCompile(`"service\.name"\s*,\s*"value"\s*:\s*\{\s*"string\w+"\s*:\s*"([^"\\]*)"`)
)

// awaitsEarlyAdmission reports whether admission can be decided before the end of the body, which needs its length.
func (e *export) awaitsEarlyAdmission() bool { return !e.isAdmitted && e.declaredBytes > prefixBytes }

func (e *export) estimateDecodedBytes() int {
	if e.codec != nil {
		return int(e.declaredBytes) * typicalCompressionRatio
	}
	return int(e.declaredBytes)
}

// requestAdmission returns errLoadShed if the sink has no time for the request. It asks the sink once, and needs
// declaredBytes and the prefix of the body. Only the connection's reader may call it.
func (e *export) requestAdmission() error {
	if e.isAdmitted || e.receiver.reporter == nil {
		return nil
	}
	offer := otlp.Offer{Request: e, ByteCount: e.estimateDecodedBytes()}
	if socket := e.connection.source.batched; socket != nil {
		offer.QueueAge = socket.MeasureQueueAge()
	}
	if e.isAdmitted = e.receiver.reporter.AdmitRequest(offer); !e.isAdmitted {
		return errLoadShed
	}
	return nil
}

// FindSender returns the service of the first resource if that is cheap to find, and otherwise the client's address.
// The result must not be cached per connection, because a proxy sends the requests of many services on one.
func (e *export) FindSender() string {
	prefix := e.body.data
	if e.codec != nil {
		prefix = decompressPrefix(prefix, e.codec)
	}
	if e.isJSON {
		if match := jsonServicePattern.FindSubmatch(prefix[:min(len(prefix), prefixBytes)]); match != nil {
			return string(match[1])
		}
	} else if service := otlp.FindFirstServiceName(prefix); len(service) > 0 {
		return string(service)
	}
	host, _, _ := net.SplitHostPort(e.connection.socket.RemoteAddr().String())
	return "client " + host
}

// decompressPrefix returns nothing for the codecs that decompress a whole block at a time.
func decompressPrefix(compressed []byte, codec *compression.Codec) []byte {
	if codec != compression.Gzip && codec != compression.Deflate {
		return nil
	}
	reader, err := codec.NewReader(bytes.NewReader(compressed[:min(len(compressed), compressedPrefixBytes)]))
	if err != nil {
		return nil
	}
	defer reader.Close()
	prefix := make([]byte, prefixBytes)
	byteCount, _ := io.ReadFull(reader, prefix) // The input is truncated, so an error is normal.
	return prefix[:byteCount]
}

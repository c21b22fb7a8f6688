package load

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// Defaults of HTTP/2, and the size of a gRPC message's flag and length.
const (
	defaultWindowBytes      = 65535
	defaultMaxFrameBytes    = 16384
	defaultHeaderTableBytes = 4096
	messagePrefixBytes      = 5
)

// grpcExchanger makes unary calls on an HTTP/2 connection, one at a time.
type grpcExchanger struct {
	net.Conn
	client *minimalClient
	// framer writes to output, which holds the buffer of the current call.
	framer      *http2.Framer
	output      struct{ *bytes.Buffer }
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	streamID uint32 // Of the current or next call.
	// The windows are the bytes that flow control lets the client send.
	initialWindow, streamWindow, connectionWindow int
}

func newGRPCExchanger(socket net.Conn, client *minimalClient, input io.Reader) *grpcExchanger {
	connection := &grpcExchanger{
		Conn: socket, client: client, streamID: 1,
		initialWindow: defaultWindowBytes, connectionWindow: defaultWindowBytes,
	}
	connection.framer = http2.NewFramer(&connection.output, input)
	connection.framer.ReadMetaHeaders = hpack.NewDecoder(defaultHeaderTableBytes, nil)
	connection.encoder = hpack.NewEncoder(&connection.headerBlock)
	return connection
}

func (connection *grpcExchanger) exchangeRequest(
	output *bytes.Buffer, body []byte, isGzip bool, deadline time.Time,
) (received reply, err error) {
	connection.output.Buffer, connection.streamWindow = output, connection.initialWindow
	defer func() { connection.output.Buffer, connection.streamID = nil, connection.streamID+2 }()
	prefix := binary.BigEndian.AppendUint32(make([]byte, 1, messagePrefixBytes), uint32(len(body)))
	if isGzip {
		prefix[0] = 1
	}
	err = connection.writeHeaders(isGzip, deadline)
	for isComplete := false; err == nil; {
		if !isComplete {
			prefix, body = connection.writeData(prefix, body)
		}
		if _, err = output.WriteTo(connection.Conn); err != nil || isComplete {
			break
		}
		isComplete, err = connection.readFrame(&received)
	}
	received.endsConnection = received.endsConnection || len(body) > 0
	if err == nil {
		received.body, err = decodeMessage(received.body)
	}
	return received, err
}

// decodeMessage removes a message's prefix. A server compresses its reply to a compressed request.
func decodeMessage(message []byte) ([]byte, error) {
	body := message[min(len(message), messagePrefixBytes):]
	if len(body) == 0 || message[0] == 0 {
		return body, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func (connection *grpcExchanger) writeHeaders(isGzip bool, deadline time.Time) (err error) {
	if connection.streamID == 1 {
		const replyWindowBytes = 1 << 30 // The replies of a run never use it up.
		connection.output.WriteString(http2.ClientPreface)
		err = errors.Join(connection.framer.WriteSettings(), connection.framer.WriteWindowUpdate(0, replyWindowBytes))
	}
	var encoding string
	if isGzip {
		encoding = "gzip"
	}
	endpoint := connection.client.endpoint
	connection.headerBlock.Reset()
	for _, field := range [...][2]string{
		{":method", "POST"}, {":scheme", "http" + strings.TrimPrefix(endpoint.Scheme, "grpc")},
		{":path", otlpgrpc.FullMethodName}, {":authority", endpoint.Host}, {"content-type", "application/grpc"},
		{"user-agent", userAgent}, {"te", "trailers"}, {"grpc-encoding", encoding},
		{"grpc-timeout", strconv.FormatInt(max(1, time.Until(deadline).Milliseconds()), 10) + "m"},
		{"authorization", connection.client.authorization},
	} {
		if field[1] != "" {
			err = errors.Join(err, connection.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
	}
	return errors.Join(err, connection.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: connection.streamID, BlockFragment: connection.headerBlock.Bytes(), EndHeaders: true,
	}))
}

// writeData writes what the windows allow, and returns the rest. Framer.WriteData would copy the data twice.
func (connection *grpcExchanger) writeData(prefix, body []byte) (remainingPrefix, remainingBody []byte) {
	for {
		length := min(len(prefix)+len(body), defaultMaxFrameBytes, connection.streamWindow, connection.connectionWindow)
		if length <= 0 {
			return prefix, body
		}
		header := [9]byte{0, byte(length >> 8), byte(length), byte(http2.FrameData)}
		if length == len(prefix)+len(body) {
			header[4] = byte(http2.FlagDataEndStream)
		}
		binary.BigEndian.PutUint32(header[5:], connection.streamID)
		prefixLength := min(length, len(prefix))
		connection.output.Write(header[:])
		connection.output.Write(prefix[:prefixLength])
		connection.output.Write(body[:length-prefixLength])
		prefix, body = prefix[prefixLength:], body[length-prefixLength:]
		connection.streamWindow -= length
		connection.connectionWindow -= length
	}
}

// readFrame handles one frame of the server, and reports whether it completes the reply.
func (connection *grpcExchanger) readFrame(received *reply) (isComplete bool, err error) {
	frame, err := connection.framer.ReadFrame()
	if err != nil || (frame.Header().StreamID != 0 && frame.Header().StreamID != connection.streamID) {
		return false, err
	}
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if size, isPresent := frame.Value(http2.SettingInitialWindowSize); isPresent {
			connection.streamWindow += int(size) - connection.initialWindow
			connection.initialWindow = int(size)
		}
		if !frame.IsAck() {
			err = connection.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		err = connection.framer.WritePing(true, frame.Data)
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			connection.connectionWindow += int(frame.Increment)
		} else {
			connection.streamWindow += int(frame.Increment)
		}
	case *http2.GoAwayFrame:
		received.endsConnection = true
		if frame.LastStreamID < connection.streamID {
			err = fmt.Errorf("the server ended the connection with code %v", frame.ErrCode)
		}
	case *http2.RSTStreamFrame:
		err = fmt.Errorf("the server reset the stream with code %v", frame.ErrCode)
	case *http2.DataFrame:
		received.body = append(received.body, frame.Data()...)
	case *http2.MetaHeadersFrame:
		if frame.StreamEnded() {
			received.failure = decodeTrailers(frame.Fields)
			return true, nil
		}
	}
	return false, err
}

// decodeTrailers returns nil for the status OK.
func decodeTrailers(fields []hpack.HeaderField) error {
	trailers := map[string]string{}
	for _, field := range fields {
		trailers[field.Name] = field.Value
	}
	if trailers["grpc-status"] == "0" {
		return nil
	}
	code, codeErr := strconv.ParseInt(trailers["grpc-status"], 10, 32)
	encoded := strings.TrimRight(trailers["grpc-status-details-bin"], "=")
	details, detailsErr := base64.RawStdEncoding.DecodeString(encoded)
	var decoded statuspb.Status
	if err := errors.Join(codeErr, detailsErr, proto.Unmarshal(details, &decoded)); err != nil {
		return fmt.Errorf("decode gRPC trailers: %w", err)
	}
	decoded.Code, decoded.Message = int32(code), trailers["grpc-message"]
	return exporter.ClassifyGRPCError(status.ErrorProto(&decoded))
}

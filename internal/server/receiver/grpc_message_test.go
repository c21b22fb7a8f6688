package receiver

import (
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestReadMessageEndsIncompleteAndRepeatedUploads(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	readErrors := make(chan error, 1)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		stream, _ := grpc.ServerTransportStreamFromContext(call.Context()).(transportStream)
		_, err := readMessage(stream, &buffer{reservation: &reservation{budget: &memoryBudget{}}}, time.Second)
		readErrors <- err
		return err
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for messageCount, expected := range []string{"timeout of 1s", "timeout of 1s", "second message"} {
		call, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, "/test/Upload")
		if err != nil {
			t.Fatal(err)
		}
		for range messageCount {
			_ = call.SendMsg(&emptypb.Empty{}) // RecvMsg returns the failure.
		}
		if actual := call.RecvMsg(&emptypb.Empty{}); actual == nil || !strings.Contains(actual.Error(), expected) || <-readErrors == nil {
			t.Errorf("message_count=%d: error is %v, expected %q and a failed read", messageCount, actual, expected)
		}
	}
}

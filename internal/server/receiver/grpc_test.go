package receiver

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
	"github.com/spanfold/spanfold/internal/security"
)

func TestIncompleteAndRepeatedUploadsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := connectInMemory(t, mockSink{}, Options{})
		for messageCount, expected := range []string{"timeout of 1m0s", "timeout of 1m0s", "second message"} {
			description := &grpc.StreamDesc{ClientStreams: true}
			call, err := connection.NewStream(t.Context(), description, otlpgrpc.FullMethodName)
			if err != nil {
				t.Fatal(err)
			}
			for range messageCount {
				_ = call.SendMsg(&emptypb.Empty{}) // RecvMsg returns the failure.
			}
			if actual := call.RecvMsg(&emptypb.Empty{}); actual == nil || !strings.Contains(actual.Error(), expected) {
				t.Errorf("message_count=%d: error is %v, expected %q", messageCount, actual, expected)
			}
		}
	})
}

func TestUnknownMethodIsQuotedInTheStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const method = "/100%é/Export"
		err := connectInMemory(t, mockSink{}, Options{}).Invoke(t.Context(), method, &emptypb.Empty{}, &emptypb.Empty{})
		if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), method) {
			t.Errorf("error is %v, expected UNIMPLEMENTED with %q", err, method)
		}
	})
}

func TestHealthFollowsAvailabilityWithoutAToken(t *testing.T) {
	const serving = grpc_health_v1.HealthCheckResponse_SERVING
	synctest.Test(t, func(t *testing.T) {
		sink := mockSink{availability: otlp.NodeRefusing, duration: 2 * time.Second}
		connection := connectInMemory(t, sink, Options{Guard: security.Guard{Tokens: &security.Tokens{}}})
		err := connection.Invoke(t.Context(), otlpgrpc.FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
		if status.Code(err) != codes.Unauthenticated {
			t.Errorf("the error of an export is %v, expected UNAUTHENTICATED", err)
		}
		client := grpc_health_v1.NewHealthClient(connection)
		watch, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: otlpgrpc.ServiceName})
		if err != nil {
			t.Fatal(err)
		}
		for _, expected := range []healthStatus{serving, grpc_health_v1.HealthCheckResponse_NOT_SERVING, serving} {
			if actual, err := watch.Recv(); actual.GetStatus() != expected {
				t.Fatalf("Watch returned %v with error %v, expected %s", actual, err, expected)
			}
			actual, err := client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			if actual.GetStatus() != expected {
				t.Fatalf("Check returned %v with error %v, expected %s", actual, err, expected)
			}
		}
		_, err = client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "other"})
		if status.Code(err) != codes.NotFound {
			t.Errorf("the error for an unknown service is %v, expected NOT_FOUND", err)
		}
	})
}

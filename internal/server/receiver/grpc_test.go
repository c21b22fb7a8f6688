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
		connection := connectInMemory(t, sink, Options{GRPCGuard: security.Guard{Tokens: &security.Tokens{}}})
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

func TestAuthorityMustBeAnAllowedHost(t *testing.T) {
	options := Options{GRPCGuard: security.NewGuard(nil, "127.0.0.1:4317", "allowed.example")}
	for authority, expected := range map[string]codes.Code{
		"localhost:4317": codes.OK, "[::1]:4317": codes.OK, "allowed.example": codes.OK,
		"127.0.0.1:4317,127.0.0.1:4327": codes.OK,
		"other.example:4317":            codes.PermissionDenied, "localhost,other.example": codes.PermissionDenied,
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := connectInMemory(t, mockSink{}, options, grpc.WithAuthority(authority))
			err := connection.Invoke(t.Context(), otlpgrpc.FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
			if status.Code(err) != expected {
				t.Errorf("authority=%s: the error is %v, expected %s", authority, err, expected)
			}
		})
	}
}

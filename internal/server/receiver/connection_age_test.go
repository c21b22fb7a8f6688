package receiver

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

func TestOldConnectionEndsWithItsNextResponse(t *testing.T) {
	for maxAge, expected := range map[time.Duration]connectivity.State{
		0: connectivity.Ready, 10 * time.Minute: connectivity.Idle, 2 * time.Hour: connectivity.Ready,
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := connectInMemory(t, mockSink{}, Options{MaxConnectionAge: maxAge})
			time.Sleep(time.Hour)
			checkState(t, connection, connectivity.Ready)
			err := connection.Invoke(t.Context(), otlpgrpc.FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
			if err != nil {
				t.Errorf("max_connection_age=%s: %v", maxAge, err)
			}
			checkState(t, connection, expected)
			time.Sleep(idleTimeout + time.Minute)
			checkState(t, connection, connectivity.Idle)
		})
	}
}

func TestAgeLimitExemptsGRPCJS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		userAgent := grpc.WithUserAgent("OTel-OTLP-Exporter-JavaScript/0.223.3 grpc-node-js/1.14.7")
		connection := connectInMemory(t, mockSink{}, Options{MaxConnectionAge: time.Minute}, userAgent)
		time.Sleep(2 * time.Minute)
		if err := connection.Invoke(t.Context(), otlpgrpc.FullMethodName, &emptypb.Empty{}, &emptypb.Empty{}); err != nil {
			t.Error(err)
		}
		checkState(t, connection, connectivity.Ready)
	})
}

package receiver

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

const maxHealthRequestBytes = 1 << 10

type healthStatus = grpc_health_v1.HealthCheckResponse_ServingStatus

// endOfWatchBlock ends a Watch call when its connection ends, which the call would otherwise prevent.
var endOfWatchBlock = encodeFields(listStatusFields(newStatus(codes.Unavailable, "the connection is ending"))...)

// healthCall is a call of Check or Watch of grpc.health.v1. It needs no token, because load balancers send none.
// For that reason it is not decompressed. It is outside the memory budget, so that load does not fail it.
type healthCall struct {
	grpcCall
	isWatch bool
}

func (c *connection) startHealthCall(isWatch bool) *healthCall {
	started := &healthCall{isWatch: isWatch}
	started.initialize(c, nil)
	started.maxMessageBytes, started.reservation.budget = maxHealthRequestBytes, &memoryBudget{}
	return started
}

func (call *healthCall) fail(err error) response {
	call.body.releaseMemory()
	if errors.Is(err, errTooLarge) {
		err = fmt.Errorf("it exceeds the limit of %d bytes", maxHealthRequestBytes)
	}
	return encodeGRPCFailure(newStatus(codes.InvalidArgument, "health request: "+err.Error()), http.StatusOK)
}

func (call *healthCall) readService() (string, error) {
	if err := call.checkComplete(); err != nil {
		return "", err
	}
	if call.prefix[0] != 0 {
		return "", errors.New("the message is compressed, expected no compression")
	}
	var request grpc_health_v1.HealthCheckRequest
	err := proto.Unmarshal(call.body.data, &request)
	return request.GetService(), err
}

func (call *healthCall) finish(respond func(response)) {
	service, err := call.readService()
	if err != nil {
		respond(call.fail(err))
		return
	}
	call.body.releaseMemory()
	health := grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	if service == "" || service == otlpgrpc.ServiceName {
		health = convertAvailability(call.receiver.getAvailability())
	} else if !call.isWatch {
		message := fmt.Sprintf("service is %q, expected %q or none", service, otlpgrpc.ServiceName)
		respond(encodeGRPCFailure(newStatus(codes.NotFound, message), http.StatusOK))
		return
	}
	reply := encodeGRPCSuccess(encodeHealth(health))
	if call.isWatch {
		reply.isWatch, reply.health, reply.trailerBlock = true, health, endOfWatchBlock
	}
	respond(reply)
}

// convertAvailability agrees with the collector's /readyz.
func convertAvailability(availability otlp.Availability) healthStatus {
	if availability == otlp.Accepting {
		return grpc_health_v1.HealthCheckResponse_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_NOT_SERVING
}

func encodeHealth(health healthStatus) []byte {
	message, _ := proto.Marshal(&grpc_health_v1.HealthCheckResponse{Status: health}) // An enum is always valid.
	return message
}

// reportHealth sends health to the Watch calls that have another state. It requires mutex.
func (c *connection) reportHealth(health healthStatus) {
	if c.session == nil {
		return
	}
	for _, stream := range c.session.streams {
		reply := &stream.reply
		isKnownService := reply.health != grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
		if reply.isWatch && isKnownService && reply.health != health && !stream.isBlocked {
			reply.health, reply.body = health, encodeGRPCMessage(encodeHealth(health))
			stream.deadline = time.Now().Add(transferTimeout)
			c.session.sendBody(stream)
		}
	}
}

func (session *http2Session) endWatches() {
	for _, stream := range session.streams {
		wasWatch := stream.reply.isWatch
		stream.reply.isWatch = false
		if wasWatch && !stream.isBlocked {
			session.sendBody(stream)
		}
	}
}

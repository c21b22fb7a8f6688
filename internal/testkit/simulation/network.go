package simulation

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/transport"
)

const (
	maxLatency = 2 * time.Millisecond
	// MaxMessageDelay is longer than every timeout of the protocols.
	MaxMessageDelay = 20 * time.Second
	// retransmissionDelay is the time after which a lost message of a call that still waits is sent again.
	retransmissionDelay = 5 * time.Second
)

// Link is one direction of the connection between two addresses.
type Link struct{ From, To string }

// Network connects the endpoints and the metadata store.
type Network struct {
	// Cuts counts the faults that currently cut each link.
	Cuts map[Link]int
	// AnomalyRate is the probability that a message is lost, and also that it is delayed, and repeated.
	AnomalyRate float64

	world     *World
	endpoints map[string]*Endpoint
}

// NewNetwork returns a reliable network.
func NewNetwork(world *World) *Network {
	return &Network{Cuts: map[Link]int{}, world: world, endpoints: map[string]*Endpoint{}}
}

// sendMessage calls deliver once or twice, unless it returns false because the link is cut or the message is lost.
func (network *Network) sendMessage(link Link, mayRepeat bool, deliver func()) bool {
	world := network.world
	if network.Cuts[link] > 0 || world.DrawChance(network.AnomalyRate) {
		return false
	}
	if mayRepeat && world.DrawChance(network.AnomalyRate) {
		world.Schedule(world.DrawDuration(MaxMessageDelay), deliver)
	}
	delayLimit := maxLatency
	if world.DrawChance(network.AnomalyRate) {
		delayLimit = MaxMessageDelay
	}
	world.Schedule(world.DrawDuration(delayLimit), deliver)
	return true
}

// sendUntilEnded is sendMessage, which repeats a lost message until hasEnded.
func (network *Network) sendUntilEnded(link Link, mayRepeat bool, hasEnded *bool, deliver func()) {
	if !network.sendMessage(link, mayRepeat, deliver) {
		network.world.Schedule(retransmissionDelay, func() {
			if !*hasEnded {
				network.sendUntilEnded(link, mayRepeat, hasEnded, deliver)
			}
		})
	}
}

// findListener returns nil if a call to the node nodeID at address is refused.
func (network *Network) findListener(nodeID, address string) *Endpoint {
	target := network.endpoints[address]
	if target == nil || target.process.isDead || (target.NodeID != "" && target.NodeID != nodeID) {
		return nil
	}
	return target
}

// Endpoint is the transport.Network of one process.
type Endpoint struct {
	// NodeID, unless empty, makes the endpoint unreachable for calls to other nodes.
	NodeID string

	network  *Network
	process  *Process
	address  string
	handlers map[transport.Method]transport.Handler
}

// Attach makes process the listener at address.
func (network *Network) Attach(process *Process, address string) *Endpoint {
	endpoint := &Endpoint{network: network, process: process, address: address, handlers: map[transport.Method]transport.Handler{}}
	network.endpoints[address] = endpoint
	return endpoint
}

// Handle implements transport.Network.
func (endpoint *Endpoint) Handle(method transport.Method, handler transport.Handler) {
	endpoint.handlers[method] = handler
}

// Call implements transport.Network.
func (endpoint *Endpoint) Call(callTarget string, method transport.Method, timeout time.Duration, requestParts ...[]byte) ([]byte, error) {
	return endpoint.CallCancelable(nil, callTarget, method, timeout, requestParts...)
}

// CallCancelable implements transport.Network.
func (endpoint *Endpoint) CallCancelable(
	cancellation *transport.Cancellation, callTarget string, method transport.Method, timeout time.Duration, requestParts ...[]byte,
) ([]byte, error) {
	nodeID, address := transport.ParseTarget(callTarget)
	endpoint.process.checkAlive()
	if method == transport.MethodHeartbeat {
		return nil, endpoint.sendHeartbeat(nodeID, address, timeout)
	}
	network, request, answered := endpoint.network, bytes.Join(requestParts, nil), endpoint.process.NewEvent()
	var response []byte
	var failure error
	hasEnded := false
	endCall := func(data []byte, err error) {
		if !hasEnded {
			response, failure, hasEnded = data, err, true
			answered.Set()
		}
	}
	defer func() { hasEnded = true }()
	defer cancellation.AddCallback(func(cause error) { endCall(nil, fmt.Errorf("call %s: %w", address, cause)) })()
	if hasEnded {
		return nil, failure
	}
	sendResponse := func(data []byte, err error) {
		data = bytes.Clone(data)
		network.sendUntilEnded(Link{From: address, To: endpoint.address}, false, &hasEnded, func() { endCall(data, err) })
	}
	network.sendUntilEnded(Link{From: endpoint.address, To: address}, true, &hasEnded, func() {
		target := network.findListener(nodeID, address)
		if target == nil || target.handlers[method] == nil {
			sendResponse(nil, fmt.Errorf("call %s: %w", address, syscall.ECONNREFUSED))
			return
		}
		target.process.Go(func() {
			received := bytes.Clone(request)
			data, err := target.handlers[method](received)
			if clear(received); err != nil { // A handler must not retain its request.
				data, err = nil, &transport.RemoteError{Address: address, Message: err.Error()}
			}
			sendResponse(data, err)
		})
	})
	if !answered.Wait(timeout) {
		return nil, fmt.Errorf("call %s: %w", address, os.ErrDeadlineExceeded)
	}
	return response, failure
}

// sendHeartbeat models the kernels too: they repeat and acknowledge packets, also for a paused process.
func (endpoint *Endpoint) sendHeartbeat(nodeID, address string, timeout time.Duration) error {
	network, world, answered := endpoint.network, endpoint.network.world, endpoint.process.NewEvent()
	var failure error
	deadline, acknowledgedAt, returnLink := world.elapsed+timeout, world.elapsed, Link{From: address, To: endpoint.address}
	var sendPacket func()
	sendPacket = func() {
		if answered.Wait(0) || world.elapsed >= deadline {
			return
		}
		if world.elapsed-acknowledgedAt >= transport.SilenceTimeout {
			failure = syscall.ETIMEDOUT
			answered.Set()
			return
		}
		world.Schedule(transport.SilenceTimeout/5, sendPacket)
		network.sendMessage(Link{From: endpoint.address, To: address}, false, func() {
			switch target := network.findListener(nodeID, address); {
			case target == nil:
				network.sendMessage(returnLink, false, func() {
					failure = syscall.ECONNREFUSED
					answered.Set()
				})
			case target.process.isPaused || target.process.SchedulingDelay > 0:
				network.sendMessage(returnLink, false, func() { acknowledgedAt = world.elapsed })
				target.process.Go(func() { network.sendMessage(returnLink, false, answered.Set) })
			default:
				network.sendMessage(returnLink, false, answered.Set)
			}
		})
	}
	if sendPacket(); !answered.Wait(timeout) {
		return os.ErrDeadlineExceeded
	}
	return failure
}

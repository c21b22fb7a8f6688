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
)

// Link is one direction of the connection between two addresses.
type Link struct{ From, To string }

// Network connects the endpoints and the metadata store.
type Network struct {
	// Cuts counts the faults that currently cut each link.
	Cuts map[Link]int
	// AnomalyRate is the probability that a message is lost, and also that it is delayed, and repeated.
	AnomalyRate float64
	// Traffic, unless nil, counts the calls by the name of their method.
	Traffic map[string]Traffic

	world     *World
	endpoints map[string]*Endpoint
	hosts     map[string]*Host
}

// NewNetwork returns a reliable network.
func NewNetwork(world *World) *Network {
	return &Network{Cuts: map[Link]int{}, world: world, endpoints: map[string]*Endpoint{}, hosts: map[string]*Host{}}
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
	network.endpoints[address], process.host = endpoint, network.hosts[address]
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
	network, request := endpoint.network, bytes.Join(requestParts, nil)
	network.countTraffic(method.String(), 1, len(request))
	endpoint.process.chargeMessage(network.world.scaleBytes(method, request))
	if method == transport.MethodHeartbeat {
		return nil, endpoint.sendHeartbeat(nodeID, address, timeout)
	}
	current := &call{network: network, method: method, answered: endpoint.process.NewEvent()}
	defer func() { current.hasEnded = true }()
	defer cancellation.AddCallback(func(cause error) { current.setResult(nil, fmt.Errorf("call %s: %w", address, cause)) })()
	if current.hasEnded {
		return nil, current.failure
	}
	sendResponse := func(data []byte, err error) {
		data = bytes.Clone(data)
		network.countTraffic(method.String(), 0, len(data))
		current.sendData(Link{From: address, To: endpoint.address}, false, data, func() { current.setResult(data, err) })
	}
	current.sendData(Link{From: endpoint.address, To: address}, true, request, func() {
		if target := network.findListener(nodeID, address); target == nil || target.handlers[method] == nil {
			sendResponse(nil, fmt.Errorf("call %s: %w", address, syscall.ECONNREFUSED))
		} else {
			target.process.Go(func() { sendResponse(target.runHandler(current, request)) })
		}
	})
	if !current.waitForResult(timeout) {
		return nil, fmt.Errorf("call %s: %w", address, os.ErrDeadlineExceeded)
	}
	if byteCount := network.world.scaleBytes(method, current.response); method == transport.MethodGetDigestChunk {
		endpoint.process.chargeMessage(byteCount) // A relay only copies it.
	} else {
		endpoint.process.chargeResponse(byteCount)
	}
	return current.response, current.failure
}

func (endpoint *Endpoint) runHandler(served *call, request []byte) ([]byte, error) {
	world, method, received := endpoint.network.world, served.method, bytes.Clone(request)
	world.running.servedCall = served
	endpoint.process.chargeMessage(world.scaleBytes(method, request))
	response, err := endpoint.handlers[method](received)
	if clear(received); err != nil { // A handler must not retain its request.
		response, err = nil, &transport.RemoteError{Address: endpoint.address, Message: err.Error()}
	}
	if endpoint.process.host != nil {
		response = bytes.Clone(response) // Other goroutines run before it is sent.
		endpoint.process.chargeMessage(world.scaleBytes(method, response))
	}
	return response, err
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
			case target.process.isPaused || target.process.computeRunDelay() > 0:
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

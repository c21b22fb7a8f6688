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

	world     *World
	endpoints map[string]*Endpoint
}

// NewNetwork returns a reliable network.
func NewNetwork(world *World) *Network {
	return &Network{Cuts: map[Link]int{}, world: world, endpoints: map[string]*Endpoint{}}
}

// sendMessage calls deliver zero or more times, unless the link is cut.
func (network *Network) sendMessage(link Link, mayRepeat bool, deliver func()) {
	world := network.world
	if network.Cuts[link] > 0 || world.DrawChance(network.AnomalyRate) {
		return
	}
	if mayRepeat && world.DrawChance(network.AnomalyRate) {
		world.Schedule(world.DrawDuration(MaxMessageDelay), deliver)
	}
	delayLimit := maxLatency
	if world.DrawChance(network.AnomalyRate) {
		delayLimit = MaxMessageDelay
	}
	world.Schedule(world.DrawDuration(delayLimit), deliver)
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
	nodeID, address := transport.ParseTarget(callTarget)
	endpoint.process.checkAlive()
	network, request, answered := endpoint.network, bytes.Join(requestParts, nil), endpoint.process.NewEvent()
	var response []byte
	var failure error
	sendResponse := func(data []byte, err error) {
		data = bytes.Clone(data)
		network.sendMessage(Link{From: address, To: endpoint.address}, false, func() {
			response, failure = data, err
			answered.Set()
		})
	}
	network.sendMessage(Link{From: endpoint.address, To: address}, true, func() {
		target := network.endpoints[address]
		if target == nil || target.process.isDead || target.handlers[method] == nil || (target.NodeID != "" && target.NodeID != nodeID) {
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

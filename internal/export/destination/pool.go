package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

const (
	// resolutionInterval is the age at which the addresses of a name are resolved again.
	resolutionInterval = 30 * time.Second
	// maxClientAge lets a load balancer move a connection to a server that was added later.
	maxClientAge = 5 * time.Minute
	// replacementInterval bounds the rate of new connections while invalid items are isolated, at about 12 refusals each.
	replacementInterval = time.Second
	// exclusionDuration is for how long other addresses are preferred to one that has failed.
	exclusionDuration = 10 * time.Second
	// addressTimeout limits a lookup, and each connection attempt that another address can follow.
	addressTimeout = 3 * time.Second
)

// client sends requests over its own connections.
type client interface {
	sendRequest(ctx context.Context, request []byte, headers http.Header) error
	Close() error
}

// clientPool has one client for each address of a destination's host, and uses them in turn. It replaces a client after
// a failure, because the server behind a connection can keep failing while a new connection would reach another one.
type clientPool struct {
	endpoint string
	// host is empty if a proxy resolves it.
	host       string
	newClient  func(endpoint string, dialer exporter.Dialer) (client, error)
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex      sync.Mutex
	isClosed   bool
	addresses  []string // Sorted. Empty until a lookup succeeds.
	resolvedAt time.Time
	clients    map[string]*pooledClient // By address.
	// nextIndex selects the address of the next request.
	nextIndex int
	// failedAt holds the latest failure of each address, and replacedAt is when a refusal of data last replaced a client.
	failedAt   map[string]time.Time
	replacedAt time.Time
}

// pooledClient is closed once it has left the pool and has no request. clientPool.mutex protects its fields.
type pooledClient struct {
	client
	address      string
	createdAt    time.Time
	requestCount int
}

// newClientPool returns a pool without connections. With an empty endpoint, it can only be closed.
func newClientPool(endpoint string, newClient func(string, exporter.Dialer) (client, error)) (*clientPool, error) {
	pool := &clientPool{
		endpoint: endpoint, newClient: newClient, lookupHost: net.DefaultResolver.LookupHost,
		clients: map[string]*pooledClient{}, failedAt: map[string]time.Time{},
	}
	parsed, err := url.Parse(endpoint)
	if endpoint == "" || err != nil {
		return pool, err
	}
	if parsed.Scheme != "http" {
		parsed.Scheme = "https" // gRPC uses HTTPS_PROXY, also without TLS.
	}
	if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: parsed}); proxy == nil && err == nil {
		pool.host = parsed.Hostname()
	}
	unused, err := newClient(endpoint, nil)
	if err != nil {
		return nil, err
	}
	return pool, unused.Close()
}

func (pool *clientPool) sendRequest(ctx context.Context, request []byte, headers http.Header) error {
	pool.mutex.Lock()
	isClosed := pool.isClosed
	if pool.mutex.Unlock(); isClosed {
		return errors.New("the destination has been replaced")
	}
	pool.refreshAddresses(ctx)
	selected, err := pool.acquireClient(len(request) == 0)
	if err != nil {
		return err
	}
	err = selected.sendRequest(ctx, request, headers)
	pool.releaseClient(selected, err)
	return err
}

// refreshAddresses keeps the previous addresses if the lookup fails. Without any, the client reports that failure.
func (pool *clientPool) refreshAddresses(ctx context.Context) {
	pool.mutex.Lock()
	isDue := pool.host != "" && time.Since(pool.resolvedAt) >= resolutionInterval
	if isDue {
		pool.resolvedAt = time.Now()
	}
	pool.mutex.Unlock()
	if !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, addressTimeout)
	defer cancel()
	if addresses, err := pool.lookupHost(ctx, pool.host); err == nil {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
		for address, pooled := range pool.clients {
			if !slices.Contains(pool.addresses, address) {
				pool.removeClient(pooled)
			}
		}
	}
}

// acquireClient gives an empty request the same address as the next one, because it is a test of that server.
func (pool *clientPool) acquireClient(isEmptyRequest bool) (*pooledClient, error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	var address string
	var dialer exporter.Dialer
	if len(pool.addresses) > 0 {
		maps.DeleteFunc(pool.failedAt, func(_ string, at time.Time) bool { return time.Since(at) >= exclusionDuration })
		first := pool.nextIndex % len(pool.addresses)
		ordered := slices.Concat(pool.addresses[first:], pool.addresses[:first])
		offset := max(slices.IndexFunc(ordered, func(address string) bool { return pool.failedAt[address].IsZero() }), 0)
		address, dialer = ordered[offset], newDialer(slices.Concat(ordered[offset:], ordered[:offset]))
		if !isEmptyRequest {
			pool.nextIndex = first + offset + 1
		}
	}
	if pool.clients[address] == nil {
		created, err := pool.newClient(pool.endpoint, dialer)
		if err != nil {
			return nil, err
		}
		pool.clients[address] = &pooledClient{client: created, address: address, createdAt: time.Now()}
	}
	pool.clients[address].requestCount++
	return pool.clients[address], nil
}

// newDialer returns a dialer that tries hosts in order, so an address without a server fails no request.
func newDialer(hosts []string) exporter.Dialer {
	return func(ctx context.Context, address string) (connection net.Conn, failure error) {
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("dial %q: %w", address, err)
		}
		for index, host := range hosts {
			dialer := net.Dialer{Timeout: requestTimeout}
			if index < len(hosts)-1 {
				dialer.Timeout = addressTimeout
			}
			if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(host, port)); err == nil {
				return connection, nil
			}
			failure = cmp.Or(failure, err)
		}
		return nil, failure
	}
}

func (pool *clientPool) releaseClient(pooled *pooledClient, failure error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pooled.requestCount--
	isReplaced := time.Since(pooled.createdAt) >= maxClientAge || pool.clients[pooled.address] != pooled
	switch rejection, isRejected := errors.AsType[*export.RejectedError](failure); {
	case failure == nil:
	case !isRejected || rejection.IsCauseUnknown:
		isReplaced, pool.failedAt[pooled.address], pool.resolvedAt = true, time.Now(), time.Time{}
	case time.Since(pool.replacedAt) >= replacementInterval:
		isReplaced, pool.replacedAt = true, time.Now()
	}
	if isReplaced {
		pool.removeClient(pooled)
	}
}

func (pool *clientPool) removeClient(pooled *pooledClient) {
	if pool.clients[pooled.address] == pooled {
		delete(pool.clients, pooled.address)
	}
	if pooled.requestCount == 0 {
		_ = pooled.Close() // No request depends on it.
	}
}

// Close releases all connections.
func (pool *clientPool) Close() (failure error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.isClosed = true
	for _, pooled := range pool.clients {
		failure = errors.Join(failure, pooled.Close())
	}
	return failure
}

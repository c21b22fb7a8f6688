package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// maxRedirectCount bounds the search for a collector that is not ejected.
const maxRedirectCount = 16

// connection is a client of one endpoint.
type connection struct {
	url    string
	client exportClient
	health *collectorHealth // Shared by the connections to url.
}

type exportClient interface {
	Export(ctx context.Context, request []byte, options exporter.Options) (otlp.Outcome, error)
	Close() error
}

func (options *Options) dialClient(url string, credentials security.Credentials) (exportClient, error) {
	if options.MinimalClient {
		return newMinimalClient(url, credentials)
	}
	return exporter.DialWithCredentials(url, credentials)
}

// endpointSet holds connections by transport, then by collector. Index i of both transports is
// taken to be the same collector.
type endpointSet struct {
	grpc, http [][]connection
}

func isHTTP(url string) bool {
	return strings.HasPrefix(url, "http")
}

// dialEndpoints creates about options.Connections clients per transport, and at least one per URL.
// A client connects when it is first used.
func dialEndpoints(target Target, options *Options) (*endpointSet, error) {
	var grpcURLs, httpURLs []string
	for _, url := range target.Endpoints {
		if isHTTP(url) {
			httpURLs = append(httpURLs, url)
		} else {
			grpcURLs = append(grpcURLs, url)
		}
	}
	var set endpointSet
	var grpcErr, httpErr error
	set.grpc, grpcErr = dialTransport(grpcURLs, target.Credentials, options)
	set.http, httpErr = dialTransport(httpURLs, target.Credentials, options)
	if grpcErr != nil || httpErr != nil {
		return nil, errors.Join(grpcErr, httpErr, set.closeConnections())
	}
	return &set, nil
}

// dialTransport returns the connections that it created even if it fails, for the caller to close.
func dialTransport(urls []string, credentials security.Credentials, options *Options) ([][]connection, error) {
	collectors := make([][]connection, len(urls))
	for index, url := range urls {
		health := new(collectorHealth)
		for range max(1, options.Connections/len(urls)) {
			client, err := options.dialClient(url, credentials)
			if err != nil {
				return collectors, fmt.Errorf("--endpoint: %w", err)
			}
			collectors[index] = append(collectors[index], connection{url: url, client: client, health: health})
		}
	}
	return collectors, nil
}

// selectConnection returns the host's own collector for a first attempt, and the next collector for each
// retry and for a duplicate. It uses the request's transport if any endpoint has it.
// With a positive ejectionTimeout, the requests of an ejected collector spread over the others.
func (set *endpointSet) selectConnection(request *workload.Request, attemptIndex int, ejectionTimeout time.Duration) connection {
	collectors := set.http
	if len(set.http) == 0 || (request.GRPC && len(set.grpc) > 0) {
		collectors = set.grpc
	}
	offset := attemptIndex
	if request.IsDuplicate {
		offset++
	}
	connections := collectors[(request.Host+offset)%len(collectors)]
	random := rand.NewPCG(uint64(request.Host), uint64(offset))
	for range maxRedirectCount {
		if ejectionTimeout <= 0 || connections[0].health.admitRequest(time.Now(), ejectionTimeout) {
			break
		}
		connections = collectors[random.Uint64()%uint64(len(collectors))]
	}
	return connections[request.Host/len(collectors)%len(connections)]
}

func (set *endpointSet) closeConnections() error {
	var err error
	for _, connections := range append(set.grpc, set.http...) {
		for _, current := range connections {
			err = errors.Join(err, current.client.Close())
		}
	}
	return err
}

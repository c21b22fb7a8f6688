package object

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// findUploadTimeout exceeds the timeout of one request to the bucket.
	findUploadTimeout     = 10 * time.Second
	findUploadConcurrency = 32
)

// findUploadResponse is the response to transport.MethodFindUpload.
type findUploadResponse struct {
	HasBucket bool `json:"has_bucket"`
	HasKey    bool `json:"has_key"`
}

// ServeUploadLookups lets other nodes ask whether this worker's bucket has a key.
func (client *Client) ServeUploadLookups() {
	transport.HandleJSON(client.environment.Network, transport.MethodFindUpload, client.findUpload)
}

func (client *Client) findUpload(key string) (findUploadResponse, error) {
	if client.bucket == nil {
		return findUploadResponse{}, nil
	}
	size, err := client.bucket.ReadSize(key)
	return findUploadResponse{HasBucket: true, HasKey: size > 0}, err
}

// checkUploadPresence fails if any worker's bucket contradicts isExpected for the uploaded object, or if no majority of
// the workers confirms it. Neither the URL nor the marker identifies the cluster's bucket: one bucket can have
// several URLs, and its copy has the marker too. The majority stops a worker that runs alone during a change of buckets.
func (client *Client) checkUploadPresence(object *state.Object, isExpected bool) error {
	environment, key := client.environment, FormatUploadedKey(object)
	workers := environment.View.Get().Workers
	responses, failures := make([]findUploadResponse, len(workers)), make([]error, len(workers))
	_ = platform.RunParallel(environment.Scheduler, len(workers), findUploadConcurrency, func(index int) error {
		if workers[index].Unreachable {
			failures[index] = errors.New("unreachable")
		} else {
			responses[index], failures[index] = transport.CallJSON[findUploadResponse](
				environment.Network, workers[index].FormatTarget(), transport.MethodFindUpload, findUploadTimeout, key)
		}
		return nil
	})
	var failure error
	idsByPresence, failedCount := map[bool][]string{}, 0
	for index, worker := range workers {
		if failures[index] != nil {
			failedCount, failure = failedCount+1, cmp.Or(failure, fmt.Errorf("%s: %w", worker.ID, failures[index]))
		} else if response := responses[index]; response.HasBucket {
			idsByPresence[response.HasKey] = append(idsByPresence[response.HasKey], worker.ID)
		}
	}
	if len(idsByPresence[!isExpected]) > 0 {
		return fmt.Errorf("key %s is in the bucket of workers %v, and not in that of %v: expected the same --s3-url on all",
			key, idsByPresence[true], idsByPresence[false])
	}
	if confirmedCount := len(idsByPresence[isExpected]); confirmedCount <= failedCount {
		return fmt.Errorf("%d of %d workers have looked up key %s, expected a majority: %w",
			confirmedCount, confirmedCount+failedCount, key, cmp.Or(failure, errors.New("none has --s3-url")))
	}
	return nil
}

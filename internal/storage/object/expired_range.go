package object

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

const expiredRangeFormat = "%012d-%012d" + fileSuffix

// expiredRange says that every upload of a collection with a MaxTime in [first, last] has expired. It is in the bucket
// before those are deleted, so metadata that still lists them can tell them from uploads that the bucket has lost.
type expiredRange struct{ first, last int64 }

func (expired expiredRange) containsRange(other expiredRange) bool {
	return expired.first <= other.first && other.last <= expired.last
}

func (expired expiredRange) formatKey(prefix string) string {
	return prefix + fmt.Sprintf(expiredRangeFormat, expired.first, expired.last)
}

func formatExpiredPrefix(directory string, collection state.Collection) string {
	return fmt.Sprintf("%s/expired/%s-", directory, collection)
}

// buildExpiredRanges returns ranges that contain none of retainedTimes, which are sorted, and all other expiredTimes.
func buildExpiredRanges(expiredTimes, retainedTimes []int64) (ranges []expiredRange) {
	lastByFirst := map[int64]int64{}
	for _, maxTime := range expiredTimes {
		index, isRetained := slices.BinarySearch(retainedTimes, maxTime)
		var first int64
		if index > 0 {
			first = retainedTimes[index-1] + 1
		}
		if !isRetained {
			lastByFirst[first] = max(lastByFirst[first], maxTime)
		}
	}
	for _, first := range slices.Sorted(maps.Keys(lastByFirst)) {
		ranges = append(ranges, expiredRange{first: first, last: lastByFirst[first]})
	}
	return ranges
}

func (client *Client) listExpiredRanges(prefix string) (ranges []expiredRange, err error) {
	keys, err := client.bucket.List(prefix)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	for _, key := range keys {
		var listed expiredRange
		if _, err := fmt.Sscanf(key[len(prefix):], expiredRangeFormat, &listed.first, &listed.last); err == nil {
			ranges = append(ranges, listed)
		}
	}
	return ranges, nil
}

// putExpiredRanges stores ranges under prefix, and deletes the stored ones that they contain.
func (client *Client) putExpiredRanges(prefix string, ranges []expiredRange) error {
	stored, err := client.listExpiredRanges(prefix)
	if err != nil {
		return err
	}
	for _, added := range ranges {
		if slices.ContainsFunc(stored, func(listed expiredRange) bool { return listed.containsRange(added) }) {
			continue
		}
		if err := client.bucket.Put(added.formatKey(prefix), []byte(client.environment.Self.Address)); err != nil {
			return fmt.Errorf("put expired range %s: %w", added.formatKey(prefix), err)
		}
		for _, listed := range stored {
			if !added.containsRange(listed) {
				continue
			}
			if err := client.bucket.Delete(listed.formatKey(prefix)); err != nil {
				return fmt.Errorf("delete expired range %s: %w", listed.formatKey(prefix), err)
			}
		}
	}
	return nil
}

// Package recent counts the events of the last minute by key, and drops the keys that have none.
package recent

import (
	"slices"
	"sync"
	"time"
)

// Period is how long an event counts.
const Period = time.Minute

// scrapeMargin covers the rounding of uptimes to seconds, and the jitter of scrapes that are a Period apart.
const scrapeMargin = 10 * time.Second

// Counts is safe for concurrent use. The zero value is empty.
type Counts[Key comparable] struct {
	// If MaxKeyCount is positive and that many keys are in use, events of other keys count under OverflowKey.
	MaxKeyCount int
	OverflowKey Key

	mutex   sync.Mutex
	buckets map[Key][]bucket // Oldest first, and never empty.
	now     time.Duration    // The latest uptime, in whole seconds.
	// activeKeyCount is the number of keys other than OverflowKey that have an event within Period.
	activeKeyCount int
}

type bucket struct {
	uptime time.Duration
	count  int64
}

func (counts *Counts[Key]) advanceTime(uptime time.Duration) {
	if uptime = uptime.Truncate(time.Second); uptime <= counts.now {
		return
	}
	counts.now, counts.activeKeyCount = uptime, 0
	for key, buckets := range counts.buckets {
		counts.buckets[key] = slices.DeleteFunc(buckets, func(old bucket) bool {
			return old.uptime <= uptime-Period-scrapeMargin
		})
		if len(counts.buckets[key]) == 0 {
			delete(counts.buckets, key)
		} else if key != counts.OverflowKey && counts.isActive(key) {
			counts.activeKeyCount++
		}
	}
}

func (counts *Counts[Key]) isActive(key Key) bool {
	buckets := counts.buckets[key]
	return len(buckets) > 0 && buckets[len(buckets)-1].uptime > counts.now-Period
}

// Add counts events at uptime.
func (counts *Counts[Key]) Add(uptime time.Duration, key Key, count int64) {
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	counts.advanceTime(uptime)
	if counts.buckets == nil {
		counts.buckets = map[Key][]bucket{}
	}
	switch {
	case key == counts.OverflowKey || counts.isActive(key):
	case counts.MaxKeyCount > 0 && counts.activeKeyCount >= counts.MaxKeyCount:
		key = counts.OverflowKey
	default:
		counts.activeKeyCount++
	}
	if buckets := counts.buckets[key]; len(buckets) > 0 && buckets[len(buckets)-1].uptime == counts.now {
		buckets[len(buckets)-1].count += count
	} else {
		counts.buckets[key] = append(buckets, bucket{uptime: counts.now, count: count})
	}
}

// SumByKey returns the counts of the Period that ends at uptime.
func (counts *Counts[Key]) SumByKey(uptime time.Duration) map[Key]int64 {
	return counts.sumBuckets(uptime, false)
}

// SumForScrape is SumByKey, except that a key's last events count for scrapeMargin longer. So one scrape per Period
// sees every key.
func (counts *Counts[Key]) SumForScrape(uptime time.Duration) map[Key]int64 {
	return counts.sumBuckets(uptime, true)
}

func (counts *Counts[Key]) sumBuckets(uptime time.Duration, includesLastBucket bool) map[Key]int64 {
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	counts.advanceTime(uptime)
	sums := make(map[Key]int64, len(counts.buckets))
	for key, buckets := range counts.buckets {
		for index, current := range buckets {
			if current.uptime > counts.now-Period || (includesLastBucket && index == len(buckets)-1) {
				sums[key] += current.count
			}
		}
	}
	return sums
}

package boundedcache

import "testing"

func TestCacheRetainsOnlyRecentlyUsedValuesThatFit(t *testing.T) {
	cache := Cache[int, int]{MaxBytes: 10}
	for key := range 20 {
		cache.Put(key, key, 1)
		cache.Get(0)
	}
	cache.Put(20, 20, 6)
	for key, expected := range map[int]bool{0: true, 1: false, 9: false, 19: true, 20: false} {
		if _, actual := cache.Get(key); actual != expected {
			t.Errorf("key=%d: cached is %t, expected %t", key, actual, expected)
		}
	}
}

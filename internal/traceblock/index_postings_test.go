package traceblock

import "testing"

// A merge can have millions of resources, of which many have the same keys.
func TestPresenceOfFrequentKeyHasBoundedPostings(t *testing.T) {
	for _, step := range []uint32{1, 8} {
		var buffer postingBuffer
		for buffer.target = 0; buffer.target < 2*maxPresenceCount*step; buffer.target += step {
			buffer.addPresence(buffer.findKey(NamespaceResource, []byte("key")))
		}
		layout, term := buffer.sortPostings(), hashKey(NamespaceResource, []byte("key")).getPresenceTerm()
		if actual := len(buffer.buckets[term>>24]); actual == 0 || actual > maxPresenceCount+1 {
			t.Errorf("step=%d: the key has %d postings, expected 1 to %d", step, actual, maxPresenceCount+1)
		}
		if targets := listTargets(nil, buffer.buckets[term>>24], layout.MaxListLength); len(targets) > 0 {
			t.Errorf("step=%d: the presence term lists %d targets, expected it to apply to all", step, len(targets))
		}
	}
}

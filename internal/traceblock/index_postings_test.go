package traceblock

import "testing"

// A merge can have millions of resources, each with the same keys.
func TestPresenceOfFrequentKeyHasBoundedPostings(t *testing.T) {
	var buffer postingBuffer
	for buffer.target = 0; buffer.target < 2*maxPresenceCount; buffer.target++ {
		buffer.addPresence(buffer.findKey(NamespaceResource, []byte("key")))
	}
	term := hashKey(NamespaceResource, []byte("key")).getPresenceTerm()
	if actual := len(buffer.buckets[term>>24]); actual > maxPresenceCount+1 {
		t.Errorf("the key has %d postings, expected at most %d", actual, maxPresenceCount+1)
	}
	buffer.sortPostings()
	appliesToAll := false
	buffer.visitTerms(func(visited uint32, _ uint64, targets []uint32) { appliesToAll = visited == term && len(targets) == 0 })
	if !appliesToAll {
		t.Error("the presence term lists targets, expected it to apply to all")
	}
}

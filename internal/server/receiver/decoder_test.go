package receiver

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

func TestBusyConnectionGetsABoundedNumberOfDecoders(t *testing.T) {
	const requestBytes, inlineCount = maxInlineBytes / 4, 4
	expectedCount := 2 * platform.CoreCount
	if platform.CoreCount == 1 {
		expectedCount = 0
	}
	c := &connection{receiver: New(mockSink{}, Options{}), lastUseTime: time.Now()}
	for range 2 {
		for index := range inlineCount + expectedCount + 1 {
			expected := index >= inlineCount && index < inlineCount+expectedCount
			if actual := c.startDecoder(requestBytes); actual != expected {
				t.Fatalf("request %d: has_decoder=%t, expected %t", index, actual, expected)
			}
		}
		if !c.startDecoder(maxInlineBytes + 1) {
			t.Error("a large request has no decoder")
		}
		for range expectedCount + 1 {
			c.receiver.finishDecoder()
		}
		c.lastUseTime = c.lastUseTime.Add(inlinePeriod)
	}
}

package ingest

import (
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
)

func TestReleaseLargeBuffers(t *testing.T) {
	for capacity, expected := range map[int]int{maxPooledDigestCount: maxPooledDigestCount, maxPooledDigestCount + 1: 0} {
		pass := digester{digests: make([]digest.Digest, 1, capacity)}
		pass.releaseLargeBuffers()
		if actual := cap(pass.digests); actual != expected {
			t.Errorf("capacity=%d: retained capacity is %d, expected %d", capacity, actual, expected)
		}
	}
}

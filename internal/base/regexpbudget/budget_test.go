package regexpbudget

import (
	"regexp"
	"runtime"
	"strings"
	"testing"
)

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics
}

func TestEstimateBoundsMemory(t *testing.T) {
	for _, pattern := range []string{
		"a", "/api/v[12]/.*", "(?i)select .* from orders", "checkout|payment|quote|shipping|frontend", `[0-9a-f]{32}`, `\w{900}`,
		`\pL+`, `\pL{900}`, strings.Repeat(`\pL`, 100), strings.Repeat("(", 100) + `\pL` + strings.Repeat(")", 100),
		strings.Repeat("a{500}b{500}", 10), strings.Repeat("a.", 2000), strings.Repeat("[ab]c", 490), strings.Repeat(`\w`, 2000), "(ab?){1,150}",
	} {
		budget := Budget{MaxBytes: MaxQueryBytes}
		if _, err := budget.ChargePattern(pattern); err != nil {
			t.Fatal(err)
		}
		// The runtime's own allocations, such as 5 KiB per new thread, must be negligible beside the copies.
		compiled := make([]*regexp.Regexp, max(16, 4<<20/budget.UsedBytes))
		before := readMemoryStatistics().HeapAlloc
		for index := range compiled {
			compiled[index] = regexp.MustCompile("^(?:" + pattern + ")$")
		}
		actual := int64(readMemoryStatistics().HeapAlloc-before) / int64(len(compiled))
		runtime.KeepAlive(compiled)
		if t.Logf("pattern=%.40q estimated_bytes=%d actual_bytes=%d", pattern, budget.UsedBytes, actual); actual > budget.UsedBytes {
			t.Errorf("pattern=%.40q: retains %d bytes, expected at most %d", pattern, actual, budget.UsedBytes)
		}
	}
}

func TestRefusalPrecedesAllocation(t *testing.T) {
	for _, pattern := range []string{strings.Repeat(`\pL`, 20_000), strings.Repeat("a{1000}", 3000)} {
		budget, before := Budget{MaxBytes: MaxQueryBytes}, readMemoryStatistics().TotalAlloc
		_, err := budget.ChargePattern(pattern)
		if actual := readMemoryStatistics().TotalAlloc - before; err == nil || !budget.IsExceeded() || actual > 4<<20 {
			t.Errorf("pattern=%.40q: error is %.200v after allocating %d bytes, expected a refusal within 4 MiB", pattern, err, actual)
		}
	}
}

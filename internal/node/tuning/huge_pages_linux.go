package tuning

import (
	"context"
	"os"
	"reflect"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// A huge page stays resident while any part of it is in use, which the runtime's memory limit does not count.
	// So they back only the first maxHugeHeapBytes of the heap, and at most 1/minMemoryDivisor of the memory.
	maxHugeHeapBytes = 256 << 20
	minMemoryDivisor = 4
	hugePageInterval = 10 * time.Second
)

// heapObject locates the heap. It is allocated at the start, so it is in the heap's first mapping.
var heapObject = make([]byte, os.Getpagesize())

// RunHugePages backs the code and the start of the heap with transparent huge pages, until ctx ends. A batch begins
// with a cold TLB, whose misses are expensive in a virtual machine (journal/huge-pages.md). memoryBytes is the result
// of SetMemoryLimit. GODEBUG=disablethp=1 turns it off, as does the host's mode "never".
func RunHugePages(ctx context.Context, memoryBytes int64) {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || strings.Contains(string(mode), "[never]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	selector := pageSelector{
		codeAddress: reflect.ValueOf(RunGovernor).Pointer(), heapAddress: reflect.ValueOf(heapObject).Pointer(),
		maxHeapBytes: uintptr(min(memoryBytes/minMemoryDivisor, maxHugeHeapBytes)), selected: map[uintptr]bool{},
	}
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	for previousBytes := uint64(0); ctx.Err() == nil; {
		time.Sleep(hugePageInterval)
		if metrics.Read(mapped); mapped[0].Value.Uint64() < previousBytes+hugePageBytes {
			continue
		}
		previousBytes = mapped[0].Value.Uint64()
		for _, page := range selector.selectNewPages(listMappings()) {
			// After a failure, the range has ordinary pages. MADV_COLLAPSE needs Linux 6.1.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}

// listMappings returns nothing if /proc is unavailable.
func listMappings() []*procfs.ProcMap {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	return mappings
}

// pageSelector finds the addresses that should get huge pages.
type pageSelector struct {
	codeAddress, heapAddress, maxHeapBytes uintptr
	selected                               map[uintptr]bool
}

// selectNewPages returns the addresses of the whole huge pages in mappings that it has not returned before.
func (selector *pageSelector) selectNewPages(mappings []*procfs.ProcMap) (pages []uintptr) {
	heapStart := selector.heapAddress &^ (hugePageBytes - 1)
	for _, mapping := range mappings {
		start, end := mapping.StartAddr, mapping.EndAddr
		if isCode := start <= selector.codeAddress && selector.codeAddress < end; !isCode {
			if !mapping.Perms.Write || mapping.Inode != 0 {
				continue
			}
			start, end = max(start, heapStart), min(end, heapStart+selector.maxHeapBytes)
		}
		for page := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); page+hugePageBytes <= end; page += hugePageBytes {
			if !selector.selected[page] {
				selector.selected[page], pages = true, append(pages, page)
			}
		}
	}
	return pages
}

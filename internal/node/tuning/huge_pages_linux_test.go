package tuning

import (
	"reflect"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

func TestOnlyCodeAndStartOfHeapGetHugePages(t *testing.T) {
	const mebibyte = 1 << 20
	newMapping := func(start, end uintptr, isWritable bool, inode uint64) *procfs.ProcMap {
		return &procfs.ProcMap{
			StartAddr: start * mebibyte, EndAddr: end * mebibyte, Perms: &procfs.ProcMapPermissions{Write: isWritable}, Inode: inode,
		}
	}
	selector := pageSelector{
		codeAddress: 5 * mebibyte, heapAddress: 101 * mebibyte, maxHeapBytes: 12 * mebibyte, selected: map[uintptr]bool{},
	}
	others := []*procfs.ProcMap{newMapping(3, 9, false, 1), newMapping(20, 30, true, 0), newMapping(200, 300, true, 0)}
	for _, step := range []struct {
		heapEnd  uintptr
		expected []uintptr
	}{{104, []uintptr{4, 6, 100, 102}}, {104, nil}, {160, []uintptr{104, 106, 108, 110}}} {
		reserved := newMapping(step.heapEnd, 164, false, 0)
		actual := selector.selectNewPages(append(slices.Clone(others), newMapping(100, step.heapEnd, true, 0), reserved))
		for index := range actual {
			actual[index] /= mebibyte
		}
		if !slices.Equal(actual, step.expected) {
			t.Errorf("heap_end=%d: the pages are at %d MiB, expected %d", step.heapEnd, actual, step.expected)
		}
	}
}

func TestHeapOfThisProcessIsFound(t *testing.T) {
	selector := pageSelector{
		heapAddress: reflect.ValueOf(heapObject).Pointer(), maxHeapBytes: maxHugeHeapBytes, selected: map[uintptr]bool{},
	}
	allocated := make([]byte, 4*hugePageBytes)
	expected := reflect.ValueOf(allocated).Pointer()&^(hugePageBytes-1) + hugePageBytes
	if actual := selector.selectNewPages(listMappings()); !slices.Contains(actual, expected) {
		t.Errorf("the pages are %x, expected %x among them", actual, expected)
	}
}

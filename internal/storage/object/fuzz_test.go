package object

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// FuzzDamagedCopy overwrites and truncates an object's file. A read must fail or return the original bytes.
func FuzzDamagedCopy(f *testing.F) {
	requireNoError := func(tb testing.TB, err error) {
		if err != nil {
			tb.Fatal(err)
		}
	}
	directory, data := f.TempDir(), bytes.Repeat([]byte("0123456"), chunkBytes/3)
	stored := &state.Object{Name: "fuzz", Size: int64(len(data))}
	disk, err := platform.OpenDirectory(directory)
	requireNoError(f, err)
	network := transport.NewTCP(nil)
	f.Cleanup(network.Close)
	holder, err := OpenHolder(&state.Environment{Scheduler: platform.NewSystemScheduler(), Network: network}, disk, 0)
	requireNoError(f, err)
	requireNoError(f, holder.writeCopy(stored.Name, data, PriorityCompletion))
	path := filepath.Join(directory, formatFileName(stored.Name))
	intact, err := os.ReadFile(path)
	requireNoError(f, err)

	f.Add([]byte{}, uint16(0), uint16(0), int64(0), stored.Size)
	f.Add([]byte{0xff}, uint16(chunkBytes), uint16(1), int64(chunkBytes-1), int64(2))
	f.Add([]byte{}, uint16(0), uint16(0), int64(1), int64(math.MaxInt64)) // offset+size overflows.
	f.Fuzz(func(t *testing.T, patch []byte, patchOffset, truncatedBytes uint16, offset, size int64) {
		damaged := bytes.Clone(intact)
		copy(damaged[int(patchOffset)%len(damaged):], patch)
		damaged = damaged[:max(len(damaged)-int(truncatedBytes), 0)]
		requireNoError(t, os.WriteFile(path, damaged, 0o600))
		actual, err := holder.readCopy(stored, offset, size)
		isInRange := offset >= 0 && size >= 0 && size <= stored.Size-offset
		if err == nil && (!isInRange || !bytes.Equal(actual, data[offset:][:size])) {
			t.Fatalf("offset=%d size=%d: the read returned %d wrong bytes, expected an error", offset, size, len(actual))
		}
		if isInRange && bytes.Equal(damaged, intact) {
			requireNoError(t, err)
		}
	})
}

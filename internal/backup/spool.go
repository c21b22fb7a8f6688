package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// A transfer outlasts the metadata's history, so the node holds the whole catalog and the manifest meanwhile. Both are
// compressed in chunks, which takes about 30 bytes per object each.

// spool is a sequence of compressed chunks.
type spool struct {
	chunks [][]byte
	// byteCount is the uncompressed size.
	byteCount int64
}

func (stored *spool) addChunk(data []byte) {
	stored.chunks = append(stored.chunks, bytes.Clone(codec.AppendSection(nil, data, codec.CompressionZstd)))
	stored.byteCount += int64(len(data))
}

// visitChunks calls visit with data that is valid until it returns.
func (stored *spool) visitChunks(visit func(data []byte) error) error {
	var buffer []byte
	for _, chunk := range stored.chunks {
		decoder := codec.NewDecoder(chunk)
		data := decoder.ReadSection(&buffer)
		if err := decoder.Err(); err != nil {
			return err
		}
		if err := visit(data); err != nil {
			return err
		}
	}
	return nil
}

// readCatalog returns the entries of savedCollections, with one chunk per collection and partition.
func readCatalog(store meta.Store, snapshot *state.Snapshot) (*spool, error) {
	catalog, valueBytes := &spool{}, 0
	for _, collection := range savedCollections {
		for partition := range snapshot.Settings.PartitionCount {
			entries, err := store.ReadAt(snapshot.Revision, collection.SelectPartition(partition).Range())
			if err != nil {
				return nil, fmt.Errorf("read the catalog at revision %d: %w", snapshot.Revision, err)
			}
			var chunk []byte
			for _, entry := range entries {
				chunk = codec.AppendBytes(codec.AppendBytes(chunk, []byte(entry.Key)), entry.Value)
				chunk, valueBytes = binary.AppendUvarint(chunk, uint64(entry.Revision)), valueBytes+len(entry.Value)
			}
			if catalog.addChunk(chunk); valueBytes > MaxFileBytes { // An entry of the manifest is about as long.
				return nil, api.NewBadRequestError(fmt.Errorf("the catalog has over %d bytes, the limit of a backup's manifest", MaxFileBytes))
			}
		}
	}
	return catalog, nil
}

// decodeObjects returns the objects of a chunk of readCatalog, by name.
func decodeObjects(chunk []byte) (objects []*state.Object, err error) {
	decoder := codec.NewDecoder(chunk)
	for decoder.HasMore() && decoder.Err() == nil {
		entry := meta.Entry{Key: string(decoder.ReadBytes()), Value: decoder.ReadBytes(), Revision: meta.Revision(decoder.ReadUvarint())}
		stored, err := state.Decode[state.Object](entry)
		if err != nil {
			return nil, err
		}
		objects = append(objects, stored)
	}
	slices.SortFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.Name, right.Name) })
	return objects, decoder.Err()
}

// manifestEncoder produces the result of encodeManifest from a manifest without entries, and those.
type manifestEncoder struct {
	entries spool
	pending []byte
}

func (encoder *manifestEncoder) addEntry(entry Entry) {
	const chunkBytes = 1 << 20
	if encoder.entries.byteCount+int64(len(encoder.pending)) > 0 {
		encoder.pending = append(encoder.pending, ',')
	}
	if encoder.pending = append(encoder.pending, state.Encode(entry)...); len(encoder.pending) >= chunkBytes {
		encoder.entries.addChunk(encoder.pending)
		encoder.pending = encoder.pending[:0]
	}
}

// encodeFile returns the size of the manifest's file, and a function that writes it.
func (encoder *manifestEncoder) encodeFile(manifest Manifest) (size int64, writeFile func(io.Writer) error, err error) {
	const manifestEnd, fileEnd = "]}", "}" // Entries is the last field of a manifest, and Manifest that of its file.
	manifest.Entries = []Entry{}
	head := bytes.TrimSuffix(state.Encode(manifest), []byte(manifestEnd))
	writeManifest := func(output io.Writer, prefix []byte, suffix string) error {
		writeData := func(data []byte) error { return writeInParts(output, data) }
		if err := writeData(slices.Concat(prefix, head)); err != nil {
			return err
		}
		if err := encoder.entries.visitChunks(writeData); err != nil {
			return err
		}
		return writeData(slices.Concat(encoder.pending, []byte(manifestEnd+suffix)))
	}
	hasher := sha256.New()
	err = writeManifest(hasher, nil, "")
	prefix := bytes.TrimSuffix(state.Encode(manifestFile{Version: formatVersion, Checksum: fmt.Sprintf("%x", hasher.Sum(nil))}), []byte("null"+fileEnd))
	size = int64(len(prefix)+len(head)+len(encoder.pending)+len(manifestEnd+fileEnd)) + encoder.entries.byteCount
	return size, func(output io.Writer) error { return writeManifest(output, prefix, fileEnd) }, err
}

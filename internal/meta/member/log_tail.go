package member

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A frame of etcd's log starts at a multiple of frameHeaderBytes. The low 56 bits of its header are the record's size.
const frameHeaderBytes, frameSizeMask = 8, 1<<56 - 1

// findLaterWrite returns the offset of a valid record in data that a later write than the one at invalidOffset has
// appended, or -1. A write of entries ends with its state record, and is synced before the next one begins.
// etcd's decoder cannot resume after an invalid record.
func findLaterWrite(data []byte, invalidOffset int) int {
	var record walpb.Record
	var previousChecksum uint32
	var hasEntry, hasSync bool
	for offset := invalidOffset; offset+frameHeaderBytes <= len(data); offset += frameHeaderBytes {
		body := data[offset+frameHeaderBytes:]
		size := int(binary.LittleEndian.Uint64(data[offset:]) & frameSizeMask)
		if size == 0 || size > len(body) || proto.Unmarshal(body[:size], &record) != nil {
			continue
		}
		if record.GetCrc() == crc32.Update(previousChecksum, codec.CRCTable, record.GetData()) {
			if hasSync {
				return offset
			}
			hasEntry = hasEntry || record.GetType() == wal.EntryType
			hasSync = hasEntry && record.GetType() == wal.StateType
		}
		previousChecksum = record.GetCrc()
		offset += (size + frameHeaderBytes - 1) / frameHeaderBytes * frameHeaderBytes
	}
	return -1
}

// Package stream implements streams: append-only, checksummed logs of opaque records. A stream has two replicas, one
// on the collector that owns it and one on a peer. A record has the same position, a byte offset, in both.
//
// An Appender gives each record to the writer of its active stream. The writer appends batches of records, one at a
// time, to both replicas in parallel. All replicas of a node store their records in one sharedLog, so that one
// fdatasync covers the node's own batch and those of other collectors.
//
// # States
//
// A stream only moves down this list, and may skip states. The first three are in the memory of each replica's
// process. The last two are in the metadata store (state.Stream).
//
//	open       It is registered with the incarnations of both processes. No other incarnation accepts its appends.
//	retired    The owner takes no new record, and finishes the enqueued ones.
//	frozen     A replica fails every unfinished and later append. The causes are retirement, an I/O error, a damaged
//	           copy, a restart, too much pinned disk space, and a request of the coordinator or the other replica.
//	finalized  The length is fixed. The records beyond the latest cut are in objects, and the others on the replicas.
//	closed     All unreduced records are in objects, and the replicas delete theirs.
//
// # Safety
//
// An acknowledged record must be in the finalized stream, even if both nodes lose power and one loses its disk.
//
//  1. A replica's durableEnd passes a record only after an fdatasync that began after the record's write, in a file
//     whose name is durable. The log never uses a segment again after a failed write or fdatasync.
//  2. Append succeeds only once the durableEnd of both replicas has passed the record.
//  3. durableEnd is constant in a frozen replica. By 2, no record beyond it is ever acknowledged, so that process can
//     finalize the stream at its durableEnd without the other.
//  4. A restarted process knows no durableEnd, and its disk may be old or empty. It freezes the other replica, and
//     takes each record from whichever copy has it. By 1 and 2, one intact copy has every acknowledged record. If
//     neither node has the disk with which the stream was registered, only an operator can end the stream. The same
//     holds if the other node was removed, because nothing shows whether the remaining disk is old.
//  5. Finalizing and closing are compare-and-swaps on the stream's record, so only one length is ever committed.
//
// A stream may also hold records that were never acknowledged. Their retries are duplicates, which decide removes.
//
// # Chains
//
// A record is standalone, or belongs to a Chain, and then needs the chain's earlier records.
//
//  1. A chain belongs to one stream, and ends at the first record that this stream does not enqueue. A stream has no
//     gaps, so it holds all predecessors of each record. Any other stream gets the record's standalone payload.
//  2. The chains of a stream do not overlap, although standalone records may be within one. So an unreduced record
//     needs at most the last chain that begins before ReducedPosition, and state.Stream.RetainedBytes covers that.
//  3. Replicas, closes, parts and salvages treat the retained records like unreduced ones.
//
// The lock order is Appender.mutex, writer.mutex, Store.mutex, sharedLog.mutex.
package stream

# Simplifications of the starting design

The starting design had been reviewed on paper only. These changes came from writing it down as code. None was chosen
by a measurement; each removes a mechanism, and the simulator checks that the promises still hold.

## No leases and no watches

The design elected the coordinator and assigned work with etcd leases. But the coordinator already writes one record
per tick by compare-and-swap, and already polls every node. So the record is the election (take over when it has not
changed for 5 s) and the poll is the failure detector. The poll also carries the floor, the rule schedule and the
assignments, so 600 collectors put no steady load on etcd: one read and one transaction per flush.
What remains of etcd's API is `Read` and `Commit`, which the simulator models in about 100 lines.

The cost: each worker reads all live records once per tick. That is linear in the collector count, per worker.

## Decide keeps a log, not checkpoints, and commits lazily

Considered: a verdict object per cut and periodic checkpoints of the tables. Decide's state is a sliding 15 minutes of
digests, so a checkpoint would rewrite what the log already holds. Each log object carries the full state of the traces
that it touched, which makes replay "last write wins" and lets the oldest object be dropped by itself.

Verdicts are computed on request. Only the duplicate bit depends on order, so it is served from committed ranges only.
A keep flag can only turn on, so it may come from digests that are applied but not committed. As a result the order of
copies need not be (cut, stream, position), decide needs only the latest position vector, and only one cut per flush
has to be stored. (The first version went too far, and let one batch cross those cuts: see [simulation](simulation.md).)

A first guess was 64-bit fingerprints per window. At 120M spans per window the chance of a collision is 4e-4 per window,
or about 200 wrong windows a year divided by the partition count. The table holds 96 bits.

## Reduce evaluates kept spans too

The design evaluated rules over all raw spans in store. A quarter of all spans is raw, and reduce has just scanned each
of them with the rules at hand. So reduce evaluates every span it can, and store only the deferred ones
(`rules_unavailable`, `cardinality`). Error and healthy spans then reach merge in the same object, so partial error
ratios are not skewed, with no extra mechanism.

The audit gained a term for it: merge sums the *evaluated* count of every output that it consumes, and a window seals
only when that equals the unique count. This also makes a window wait for fast-clock spans parked in store.

## The floor is confirmed per stream

Considered: tracking the floor under which each in-flight request was admitted. Instead a stream refuses a record
below its floor, and confirms a floor once everything enqueued before the change is durable. A stream that lost a
hedge confirms nothing until it is closed. A request that races with a rising floor gets a retryable error.

## Positions are byte offsets

Both replicas hold identical bytes, so a range is one `pread` with no index, and the union of two damaged copies is
"take a valid record at this offset from either".

## Calls between nodes do not use gRPC

A pooled TCP connection with one call in flight needs no goroutine handoff and no head-of-line blocking between a 100 MB
object and an append. It is about 250 lines. This was a judgment from the roofline, not a measured comparison.

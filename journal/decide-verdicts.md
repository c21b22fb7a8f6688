# Verdicts that wait, and decide's share of a flush

| Target | Result |
|---|---|
| A slow partition causes no work at the others | **Met**, by the call counts in `verdict_fetch_test.go` |
| Handlers do not hold the lock that applies digests | **Met** |
| Decide commits 0.2 s after a cut; it took 1.0 to 1.9 s with 600 collectors | **Missed**: 0.3 to 0.4 s for half of the partitions and 0.7 to 0.9 s for all, in one run that also had the metadata watch and concurrent copies. It preceded the first row of the table below, which is **not measured** |

## The problem

While one partition loaded, 600 collectors repeated their calls to all 24, eight at a time. The others recomputed the verdicts of a growing backlog under the mutex that applies digests, which took a quarter of decide's time ([full-size-0.4.0.md](full-size-0.4.0.md)).

## Verdicts

- **Waiting in one long call** blocks a reducer's other streams, and hides new directives. So the calls outlive the wait: reduce returns after 2.5 s, and resumes the same fetch, with the same request. After a stall that costs one more commit per stream.
- **A read-write lock** would still make handlers and digests wait for each other. Handlers read an immutable table and one atomic word per trace, which costs 4 bytes per trace. The new trace index saves about 9.
- **One checksum per answer** cannot be verified, because reduce often uses only a prefix. One per record would add about a byte per span with 600 collectors. A verdict needs only four bits, so the other four hold a running checksum.
  A shift that is followed by n spans of the prefix goes unnoticed with a probability of 16^-n, and a whole list has 64 bits. It covers positions and traces. The span's own hash is not in the log for a duplicate.

## The flush

| Change | Computed gain at 83,000 spans/s |
|---|---|
| A commit 2 s before the flush | The awaited object has about 2 MB instead of 11. Sending copies took 0.26 s per flush. It costs one more object and transaction per flush |
| Expiry in its own commit | It ran in every sixth flush of a partition, so in some partition in nearly every flush. It writes three more objects, and reads the catalog and block filters |
| 1,024 fetches at once, instead of 256 | One round trip per cut instead of three |
| Prefetching the trace index | One overlapped cache miss per run of a trace's spans |

Reading digests from the replica in the caller's zone halves their traffic between zones, from two thirds to one third. Both replicas then decode the stream's digests.

## Not done

A partition that is over 8 s behind the others misses the collectors' cache of digests, so they decode those records again for it alone.

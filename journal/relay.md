# Relaying digests and verdicts

| Target | Result |
|---|---|
| Calls and sockets that do not grow with collectors times partitions | **Partly met:** they grow with collectors plus *relays* times partitions, which is a ninth of the calls at the reference size, and a seventeenth at the large one |
| CPU time at the large size within 1.15 of the reference size | Not measured. These calls would have added 1.2 µs per span, and now add 0.06 (computed below) |
| One slow collector or relay delays nobody else | Met in tests with virtual time: under 0.5 s for digests. A silent relay delays the verdicts of its own collectors by up to 9 s, or until the coordinator replaces it |

## The problem

Each partition fetched from each stream four times per flush, and each collector asked each partition for verdicts. With 1,500 collectors the workers held 173,000 sockets, and [a flush mostly waited for such calls](full-size-0.4.0.md).

**The cost of a call.** Two clusters ran simultaneously for 90 s on a busy machine, with 36 collectors, 6 workers, 24 partitions, TLS and 30,000 spans/s. Both passed their checks.

| | Direct | Relayed |
|---|---|---|
| CPU µs per span in the steady state | 29.9 | 28.3 |
| Profiled CPU s of all nodes; of that in TLS handshakes | 90.1; 5.8 | 84.6; 3.3 |
| Settled, s: median; worst | 12.8; 13.9 | 12.5; 13.0 |
| Bytes of digests per span: between nodes; between zones | 15; 5.1 | 38; 4.8 |

The relays saved about 36,000 calls, by the formulas below. Without handshakes that is **about 80 µs per call**, for both ends and net of the added copy. It is one pair of runs, so the figure may be off by half.

| Collectors × partitions; spans/s | Direct calls/s | Their µs per span | Relayed calls/s | Their µs per span | Sockets: direct; relayed |
|---|---|---|---|---|---|
| 600 × 24; 2M | 7,108 (simulated) | 0.28 | 819 (simulated) | 0.03 | 29,000; 3,600 |
| 1,500 × 60; 5M | 45,000 | 0.72 | 3,137 (simulated) | 0.05 | 180,000; 13,000 |
| 3,000 × 144; 12M | 216,000 | 1.44 | 13,000 | 0.09 | 864,000; 53,000 |

The other figures are computed. Direct calls are 0.5 CP per second, and relayed ones 0.9 C + 0.5 RP, where R is the number of relays, at most that of the workers. Connections are 2 CW, or 4 C + 2 W², each with a socket at both ends.
The target allows 1.5 µs more at the large size for all causes together, so the direct calls alone would have used four fifths of that.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which relay? | The combiner of the replica that the partition would have called. So each stream has two | Only the owner's: it halves the bytes within zones, but two thirds of the digests would cross zones instead of one third. That is 5 bytes per span, or the price of 3 µs |
| What does a relay fetch? | All partitions' digests | Only those of the partitions that will ask: 0.025 µs less (computed), and a cache with holes |
| A relay is slow or dead | The other replicas' relays, and then direct calls | Direct calls at once: a lost zone would cause about 100,000 TLS handshakes |
| A partition is behind | Its collectors ask the relay again | Direct calls after a timeout: an overload would bring back all calls, which makes it worse |
| When does a batch of verdict requests start? | After a gap of 50 ms, or after 200 ms | When all members have asked: one slow collector would delay the others. Computing the requests on the relay: they depend on the reducer's memory |
| Who names a partition's worker? | The collector, as before | The relay: it would need its own copy of the logic that follows reassignments |
| Small clusters | Direct below 12 partitions, where the added copy of 30 bytes per span costs as much as the calls (computed) | |

A reassignment cancels a collector's whole call to its relay, which would otherwise hold the other partitions' answers for 5 s. So each move makes all partitions compute those verdicts twice.

## An overload

The simulated overload of [the workers](simulated-capacity.md) was run with 144 collectors and 12 partitions, one seed. It showed two reactions of the first version that added work.

| Fault | Evidence, per minute | Fix | Then |
|---|---|---|---|
| The cache lasted 8 s. The partitions drifted further apart, so each made the relay fetch all partitions' digests again | The relays fetched 7 times the bytes that they served, and later more | A chunk stays until its stream is evaluated past it | At most twice |
| The relay answered after 2.5 s, and later verdicts were computed again | The partitions sent 5.6 times the bytes that reached the collectors | It waits as long as a direct call | 1.1 to 1.3 times |

**That scenario does not recover within 4 minutes, with or without relays:** partitions move during the recovery, and two workers then stay saturated while the others idle. It also fails before the combiners existed.
Before the overload, with workers of one core that is 60% busy, windows settled after 31.5 s with relays and 23 s without. The simulator charges a relay for processing the verdicts that it only copies, which explains an unknown part of that.
With the reference cluster's headroom and 48 collectors, they settled after 16.5 s and 19 s.

## Not done

- The calls between relays and partitions still grow with the square of the workers.
- The simulator did not run 3,000 collectors. With 1,500 that start at once, no stream was ever registered: each collector reads all node records, which is 700 MB over etcd's simulated 1 Gbit/s, and the reads time out and are repeated without a backoff. The count above is from a run with a faster link.

## Wrong guesses

- The relay was expected to pay at any size. It copies every digest twice more, which a cluster with 6 partitions would not earn back.

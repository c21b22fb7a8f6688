# Combiners

| Target | Result |
|---|---|
| Exact under crashes, pauses, repeated requests and stale members | Met in the simulator and with real processes |
| Commits, writes and reads of outputs grow no faster than the traffic | Met for commits and writes. **Reads are divided by the group size, but still grow with combiners times partitions** |
| Outputs cross zones at 17 bytes per span, and their reads at 6 | Reads: 0. Outputs: 18 to 22 in the microbenchmark, from 29 to 40 |
| No more CPU time per span | Met in the microbenchmark, and in one pair of runs |
| A slow combiner delays its members by a moment | 2 s if it is paused, and 5 s if it runs but does not commit |
| Cut until the last merge: 3 s with 600 collectors, 6 s with 3,000 | Not measured here |

## The problem

Each collector committed one output per flush, and each partition of store and merge read a part of each. With 600 collectors, merge spent 60% of its
active time fetching. A part had about 350 kept spans with a dictionary of its own, and fewer with more partitions.

## Where to divide the kept spans

25 of 600 collectors with 33,333 spans each, of which a quarter is kept. One thread of a busy machine, the best of three passes, per span of the input.
Each cell has the nanoseconds of member + combiner + store's decoding, and the bytes of the output.

| Partitions | A: no combiner | B: members divide, the combiner merges | C: the combiner divides |
|---|---|---|---|
| 24 | 493 + 0 + 223 = 716; 18.2 | 294 + 377 + 126 = 797; 13.9 | 139 + 428 + 126 = 693; 14.0 |
| 60 | 588 + 0 + 272 = 860; 21.8 | 290 + 485 + 163 = 938; 15.9 | 127 + 462 + 163 = 752; 16.0 |
| 144 | 735 + 0 + 342 = 1,077; 26.8 | 344 + 569 + 190 = 1,103; 17.6 | 130 + 558 + 190 = 878; 17.6 |

B's members use S2. Without it B costs as much as A, but sends 52 to 78 bytes per span to the combiner, where C sends 18. So C was chosen.
Its price is a second path in reduce, and a bound: a shared value is copied to each partition, so the division fails beyond 192 MiB, and the next flush takes path A.

Residuals shrink from 11.2, 12.3 and 13.6 bytes per span to 3.8, for 180 to 206 ns, which merge no longer spends. zstd in place of S2 saved nothing.

The same table shows a cost of large collectors, which commit alone. Their batches ended at 192 MiB divided by the partition count, which left about 30 spans in each
chunk of 144 partitions. A value is also copied at most once per row, and reduce now uses the lower of both bounds. That gain was not measured by itself.

## The protocol

- **Two calls, not one.** A member submits, and then polls for the result, which the combiner answers within 0.5 s. One blocking call could not tell a paused combiner from
  one that waits for other members. It also lets a collector submit the flushes of all its streams to one group.
- **A member never needs an answer.** Its flush is valid at one revision of its stream's record, so it may commit alone while the combiner still tries.
  If the combiner won without saying so, the member has a conflict, and forgets which spans exceeded a budget. The second pass then stores more spans, as after a restart.
- **One flush per stream in a group.** Two with the same guard would both pass the transaction's comparison, and count twice. The design had not listed this hazard.
- **Groups close early.** Merge needs every stream anyway, so a straggler gains nothing from the others' waiting. After 0.4 s without an arrival, they commit while it still computes.
- **Ranges of collector IDs** instead of rendezvous hashing, whose largest group would be about 1.5 times the mean, and would set the tail.

## One object for each zone of the readers

The second copy of an output crosses a zone boundary, and then a third of its reads crossed another. Now each zone's parts are an object with its second copy in that zone.
With 36 collectors, 6 workers and 100,000 spans/s, `read_object` between zones fell from 7 bytes per span to under 0.5, and `put_object` stayed at 55, with 10 s windows.
It costs three objects per output, so small outputs of single collectors keep one.

## Runs

On one machine with TLS, three zones, 36 collectors and 6 workers, two runs were checked against the generator's ledger without a violation: 10M spans without a fault,
and 3.6M spans with one combiner killed and another crashed before its commit. No member committed alone without a fault.

Two clusters with 36 collectors, 3 workers, 48 partitions and 120,000 spans/s then ran at the same time on one saturated machine, unchecked. The second had neither combiners nor objects by zone.
This is one pair: in two more, neither cluster completed a flush in the measured period.

| | With | Without |
|---|---|---|
| CPU µs per span: collectors + workers + etcd | 22.0 = 16.2 + 4.9 + 0.9 | 24.5 = 17.4 + 6.0 + 1.1 |
| Bytes per span between zones: all; `put_object`; `read_object` | 115; 48; 5 | 151; 75; 12 |
| Cut until the last merge; the last store | 4.9 s; 6.3 s | 4.8 s; 5.5 s |

With idle cores, two earlier runs of the first cluster had 107 and 108 bytes, no reads between zones, and 0.9 and 1.1 s until the last merge. No run shows a shorter delay than without combiners.

In the simulator, three times the collectors, workers and traffic give 2.4 times the commits, 2.1 times the writes and 3.0 times the reads. The reads count those of local copies, and were a known superlinear count before.
Both of those sizes have one combiner per zone. With 144 workers, each of which is a combiner, a partition still reads 144 outputs per flush instead of 3,000.

A combiner that does not commit added 5 s to the settling delay there, and the death of a combiner added nothing to that of its partition's move.

## Wrong guesses

- The first limit for combining was 4 MiB per flush. With 8 collectors, 6 partitions and spans of 8 KiB, the combiner's peak memory was 230 to 289 MB, against 138 to 161 without it.
  Large parts gain nothing from a group, so the limit is now also 128 KiB per partition. The peak is then 141 to 174 MB. A busy cluster with few partitions therefore does not combine at all.
- Rows of one rule seemed to be missing from a checked run. The generator had the default window and the cluster a shorter one, and with equal windows the check passed.

# Cache misses, decoding and the memory of chains

| Target | Result |
|---|---|
| Half of the CPU time of release 0.4.0 | **Missed.** These changes save 2% in the fleet shape and 5% in the dense shape. On busy Xeon cores that is 1.00 and 1.07 of 0.4.0 |
| The memory of 0.4.0 | **Missed.** Light collectors have 26% more, from 42%, and busy ones 46%, from 55% |
| A collector at 3,333 spans/s under 200 MiB | Met on one machine: 146, from 178. **Not measured** in a large cluster |
| 85% of the goodput at three times the capacity | **Missed:** 65 to 77%, at 2.5 to 2.9 times. It is no regression from 0.4.0 |
| 1M spans/s on 8 cores | **Missed:** 0.87 to 0.99M from second 30 to 60, and then 0.65 to 0.84M |
| 14,000 rules in 20 or 30 µs | **Missed,** unchanged, and not measured again in a cluster |

## Method

Compared versions ran at the same time on 32 Xeon cores with a load average of 25 to 70, with windows of 20 s. Steps are from 30 s of `perf record -e cpu-clock -g`.
The machine's load changed gunzip, which no version changed, from 0.40 to 0.71 µs. So only figures of one run are comparable, and two equal clusters differ by about 4%.

One checked run of 90 s, without TLS. The last version is 942c4e2f with a new compiler profile, so it also has the features that were added meanwhile.

| 0.4.0; 05dc24e9; after | Fleet | Dense |
|---|---|---|
| Steady µs per span | 15.2; 15.4; 15.1 | 10.2; 11.4; 10.9 |
| Collectors, whole run | 13.2; 12.1; 11.9 | 8.7; 9.7; 9.2 |
| Workers with etcd, whole run | 4.4; 5.8; 6.2 | 2.4; 2.7; 2.7 |
| Peak MiB of all collectors | 1,320; 1,879; 1,661 | 786; 1,215; 1,151 |
| The same of the largest | 115; 178; 146 | 267; 430; 387 |

That is worse against 0.4.0 than [the 0.80 and 0.96 on quiet EPYC cores](cost-after-dictionaries.md). An earlier pair here gave 0.99 and 1.03. Whether the processor, its load or the shorter window causes that was not separated.
In the fleet shape the workers lose what the collectors gain, to the attribute index and to combining, which encodes and compresses kept spans there.

## What each change gains

| Change | ns per span of its step, before and after |
|---|---|
| A slot of the value table holds a short text, or a long one's position. A span's slots and texts are loaded together, and rows are written in place | Dense parsing with the keep rules: 1,390; 1,230 |
| A chain's decoder reads identities only for the records that are needed, leaves values in their section, and reads IDs and varints without branches. The cache holds a chain only until its evaluation | Dense first pass: 590; 260. Second pass: 535; 460. Fleet second pass: about 0.25 µs **more** |
| Lookups of held spans reuse one reader, with its decoded chain | Dense: 69; 4 to 18 |
| The encoder prefetches the ordinals and bases of 16 rows | Fleet: 485; 442. Dense: 404; 383 |
| The block writer prefetches 32 rows | 476; 436, and 297; 280 |
| Digests and outputs are allocated once | Digests: 232; 215, and 224; 180. Garbage collection: 343; 274, and 154; 130 |
| A new compiler profile | Collectors in four pairs: −1%, −3%, +2%, −2%, which is not resolved. No profile at all costs 1 to 3% |

The first three rows are from one pair, and the next three from another. The first three took busy collectors from 8.7 to 8.1 µs, and light ones from 11.3 to 11.2.

## Memory

The chain cache was a third of a light collector's heap, because it held each chain through the hold. The first pass needs a chain for 10 s, and the second for 30 s more, for about the same gain.
So the cache now serves only the first pass. That frees about 15 MiB, and gives a busy collector more hits in that pass.
What remains above 0.4.0 is the current and the previous chain, and the second pass's decoder. A busy collector also has [a second reduce worker](parallel-reduce.md), with 35 MiB and 17 MiB of copied records, and the garbage that is allowed for those.

## Overload, and 8 cores

In a profile of one overloaded core at 05dc24e9, **10% went to the benchmark's lookups of a pending trace.** Each decoded up to 8 MiB of a chain into new memory, which is new since [long dictionaries](long-dictionaries.md).
Writing responses took 8%, reading 7%, finding the sender in gzip data 6%, garbage collection with 5,000 connections 4%, and accepting 3%. The target leaves 15% for all of those.

Three unchecked runs of `experiments/collector-throughput.sh` for 90 s, on quiet EPYC cores:

| Thousand spans/s in each 30 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Capacity of one core, extrapolated from 100,000 | 143 | 161 | 137 |
| One core, offered 400,000 | 88, 110, 109 | 126, 118, 97 | 124, 94, 82 |
| 8 cores, offered 1,020,000 | 829, 900, 845 | 951, 990, 717 | 951, 867, 646 |

Beside release 0.4.0, in three runs whose CPUs waited for the host for 8 to 29% of the time, one core admitted 63,000 to 91,000 after the first 30 s, and 0.4.0 admitted 4,000 to 5,000. Each had its own generator.
With one request per connection on the busy machine, 0.4.0 admitted 39,000 to 50,000, and 05dc24e9 38,000 to 75,000.

The 8 cores are not saturated: 6.5 to 7.0 were in use from second 30 to 60. The rate falls once reduce lags, [as before](requests-and-rules.md#one-collector-on-8-cores), and the port reached its 5,000 connections in every run. Their shares were not separated.

## What stands in the way

- **No step is large.** Of a light collector's 8.4 µs in the profile, parsing has 1.8, rules with residuals 1.3, requests 1.0, gunzip 0.7, the log 0.5, encoding 0.4 and compression 0.4. Halving needs all of them.
- **Bytes buy no CPU time.** A byte between zones costs as much as 0.6 µs. In `BenchmarkChain`, S2 instead of zstd for the values adds 0.4 bytes, and no Huffman coding 5.4, while all compression takes 0.4 µs.
- **Wakeups:** a light collector has 180 context switches per second. Go's monitor thread has 76, polling 42, and its 7 syncs 25.
- **14,000 rules:** `BenchmarkManyMatches` alone takes 22 µs. Folding has 48%, encoding 29% and evaluation 22%, and no source line has 3%.

## What failed

| Tried | Result |
|---|---|
| Decoding 8 spans ahead, to overlap all their dictionary misses (`span-lookahead.diff`) | Parsing fell by 0.1 µs, or 1% of the whole, which does not justify a second path through the scanner |
| A `sync.Pool` for the readers of held spans | Its hits changed the disk reads, so a seed no longer reproduced its simulation |
| Evicting the chains that the first pass had noted | A batch that is decoded before its flush lost those notes, and the memory returned. The cache now knows each chain's end |

The wrong guess was that parsing waits for one miss after another. With 96 independent lookups in flight, their loads still took 0.3 µs per span.

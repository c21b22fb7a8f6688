# Measuring bytes, compaction and captures

The benchmark reported CPU time for 3 busy collectors and its own traffic model. Users run many small collectors, and pay more for
bytes between zones than for cores. The releases to compare with export no byte counters, so the totals must come from outside.

## Bytes

| Option | Result |
|---|---|
| Counters of the loopback interface | They mix clients, nodes and other programs. Not built |
| Sample each socket with `ss` | The transport closes every connection beyond four idle ones at once, so samples miss the bursts |
| Also read the final counts from `ss --events` | Chosen. It printed nothing to a pipe until `stdbuf` made it line-buffered |

A connection that lives between two samples counts, but its caller and zone are unknown: 9 of 365 bytes per span, with release
0.2.0 at 1,500 spans/s. Disk bytes are `write_bytes` of `/proc/PID/io`, so a page counts again after each fsync.

## Compaction

A default cluster merges a block 5 to 10 minutes after storing it. Every release limits that period to an eighth of the trace
retention, so `--compaction-period` sets the retention. The idle cluster's cost during the wait would hide the merge, so the idle rate
of the next 30 s is subtracted. That needs a large run: with 45,000 spans on a busy machine the difference was -0.2 s, which counts as 0.
In that run all blocks were merged, to 115 bytes per stored span. Results are not merged in so short a run.

## Captures

A plain repetition would let dictionaries and caches see each request ID again after 64,151 spans. Each pass therefore replaces every
UUID with a hash of it and the pass. Times move by whole milliseconds, which keeps the precision of the captured clocks. Other values
and all durations do repeat, and the spans have many more resources than the capture has, so sizes are not those of the capture itself.

## The generator

Its profile was flat: about 19% encoding, 13% gzip, 13% TLS and writes, and 9% allocation. These runs sent 160,000 spans over TLS to a
server that discards them, on 2 cores with a load average above 30.

| Client | CPU µs per span, each run | Peak RSS, MiB |
|---|---|---|
| Stock libraries, with pooled request buffers | 9.4, 11.2, 10.8, 9.8, 9.9, 9.6, 11.2 | 86 to 94 |
| `--minimal-client` | 7.6, 8.8, 8.9 | 66 to 72 |

Pooling alone gained nothing measurable: two longer runs without it took 9.6 and 10.4. The guess for the minimal client was half of the
stock cost. What remains is gzip (34%), TLS and the kernel (26%) and encoding (18%). A faster gzip level would change what the server
receives, so it was not tried.

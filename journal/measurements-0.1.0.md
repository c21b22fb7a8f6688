# Measurements of release 0.1.0 and its predecessors

Every run behind the figures of that release, with its commit, command and target. [Performance](../docs/performance.md) has the current figures.

## Performance

With 1,400 rules, Spanfold processes **99,000 spans per CPU-second**: 8.8 times as many as a tuned OpenTelemetry
Collector with the same rules, each at 70% of its maximum rate. At 10,000 spans/s the ratio is 3.7.
The first ratio meets its [target](#targets) of 8, and the second misses its target of 4.

![Spans per CPU-second of Spanfold, its baseline and the Collector](cost-0.1.0.svg)

The host was short of CPU time in round 1, which widens the ranges. An [earlier series](baseline.md#three-rounds-at-c642e08)
of the same source, with an older compiler profile and on a contended host, gave 91,002 spans per CPU-second and an ack p99 of 259 ms.

### Method

| Subject | Value |
|---|---|
| Machine | Virtual, 32 AMD EPYC cores, 128 GiB, one ext4 disk, Linux 6.18, Go 1.26.8. The host has other tenants |
| Memory | 100 GiB are written once beforehand, because the first access to a page is expensive on these virtual machines. Transparent huge pages are set to `madvise`; `always` gave Spanfold 4% less CPU time in one separate run |
| Spanfold | Commit `21ff544`, 3 collectors and 3 workers. The build uses profile-guided optimization with `cmd/spanfold/default.pgo`, which `make profile` recorded from the same source with the same generator |
| Baseline | The tag `baseline` (`ad7513c`): Spanfold before any tuning, measured with the newer commit's driver |
| Peer | OpenTelemetry Collector v0.165.0, [tuned](../docs/internals/testing.md#benchmarks). A receives and discards, B has tail sampling and one fixed rule, and C has tail sampling and all rules |
| Traffic | The [default workload](../docs/internals/testing.md#benchmarks), seed 1, with a 60 s window and a 15 s lateness |
| Headline | Acknowledged spans per CPU-second (user plus system, etcd included, generator excluded), from the first span until the last window seals or the peer's output is complete |
| Steady state | CPU time per span from 50 s after the start until the traffic ends |
| Check | Spanfold: the [large check](../docs/internals/testing.md#benchmarks), with up to 1,000,000 spans and 100 error traces. Peer: all counts. No run reported a wrong result |
| Figures | Median (minimum–maximum) of three rounds. A ratio is of two medians, with the range of the ratios within each round |

Each round has two phases, so the baseline and Spanfold are timed alternately. The systems of a phase run at the same
time, each on its own cores, and share the disk, the cache and the memory bandwidth. The nodes communicate over loopback.
Spanfold's figures are from phase 2. Its run in phase 1 is the reference for 10,000 rules.

| Phase | At 70% of the maximum rate | At 10,000 spans/s | Wait for the host's CPUs in rounds 1; 2; 3, s |
|---|---|---|---|
| 1 | Baseline; Spanfold; Spanfold with 10,000 rules | Baseline; A; B | 172; 22; 11 |
| 2 | Spanfold; Spanfold with TLS; B; C | Spanfold; C | 382; 2; 4 |

A phase uses about 2,300 CPU-seconds, and waits about 2 s on a quiet host. The tables include
[every run](baseline.md#three-rounds-at-21ff544).

The runs end before the first compaction. New trace blocks use S2 and only compaction uses zstd, so its cost is not in
these figures. [Scale](#scale-and-sizing) has longer runs, one with the default lateness.

The peer has no durability, replication, deduplication, event-time windows or exact quantiles here, and it discards its
output. Its routing connector was not available for this version, and would probably make C cheaper.

### At 70% of the maximum rate

Each run has 120 s of traffic. Each system has 4 cores, and the generators share 12 others, of which they use about 7.
Spanfold and the baseline use the same cores.

| | Spanfold | Baseline | Peer B | Peer C |
|---|---|---|---|---|
| Spans/s | 266,000 | 165,900 | 43,400 | 15,400 |
| **Spans per CPU-second** | **98,995** (88,296–100,815) | **48,504** (48,137–49,016) | **36,110** (30,466–37,187) | **11,224** (9,471–11,260) |
| CPU µs per span, whole run | 10.1 | 20.6 | 27.7 | 89.1 |
| CPU µs per span, steady state | 9.9 (9.8–11.6) | 18.8 (18.2–19.4) | | |
| Ack p50, ms | 29 (29–45) | 8.8 (6.3–12) | 2.0 (2.0–3.0) | 2.6 (2.6–3.6) |
| Ack p99, ms | 102 (92–284) | 480 (55–814) | 166 (151–2,246) | 77 (63–1,076) |
| Ack p99.9, ms | 176 (125–500) | 882 (96–1,236) | 422 (390–2,660) | 198 (156–2,384) |
| Failed attempts | 0 | 0 | 0 | 0 |
| Peak RSS, MiB | 3,777 (3,724–4,150) | 4,391 (3,374–5,195) | 14,233 (13,426–14,598) | 6,652 (6,570–7,170) |
| Bytes stored per byte received | 0.25 (0.24–0.25) | 0.17 (0.17–0.17) | | |
| Error trace readable, s after the ack | 48 (48–49) | 66 (48–75) | | |
| Window settled, s after its end | 53 (51–55) | 67 (51–77) | | |
| Window sealed, s after it closes | 46 (46–50) | 52 (46–62) | | |

Each delay is a run's maximum. Peak RSS is the sum of the nodes' peaks. Stored bytes are taken at the last seal, and
include all copies and the input that is not deleted yet.

- **B and C did not sustain their rates in round 1**, because their ack p99 exceeded 1 s. Both runs are in the figures.
  Their summaries name only that failure, so their counts are unconfirmed.
- **The baseline's ack p99 and delays are high in rounds 2 and 3**, when [all clusters of phase 1](#tls-and-10000-rules) had high tail latency.
- **The median acknowledgment is slower than the baseline's.** A collector [reads requests in batches](batched-reads.md),
  which trades latency for CPU time. `--batch-interval` is 50 ms, and the interval shrinks to as little as a third under load.
- **The headline is 2.04x (1.82–2.06) the baseline's**, or 1.86x (1.82–2.00) with both in phase 1. The cost per span falls
  as the rate rises, so part of that gain comes from the higher rate: at its maximum, the baseline reaches 61,103.

### At 10,000 spans/s

Each run has 60 s of traffic, the default of `make bench`. Each system shares 2 cores with its generator.

| | Spanfold | Baseline | Peer A | Peer B | Peer C |
|---|---|---|---|---|---|
| **Spans per CPU-second** | **40,377** (34,662–40,568) | **18,993** (16,616–19,582) | **53,144** (52,310–57,307) | **31,381** (29,688–32,626) | **10,969** (10,497–11,225) |
| CPU µs per span, whole run | 24.8 | 52.7 | 18.8 | 31.9 | 91.2 |
| CPU µs per span, steady state | 20.7 (19.8–21.2) | 51.0 (49.1–51.2) | | | |
| Ack p50, ms | 31 (31–34) | 5.6 (4.1–5.7) | 1.9 (1.8–2.3) | 2.4 (2.2–2.8) | 3.1 (3.0–4.3) |
| Ack p99, ms | 61 (61–76) | 406 (28–667) | 6.4 (5.4–9.7) | 30 (16–128) | 382 (332–547) |
| Peak RSS, MiB | 652 (564–656) | 527 (503–587) | 103 (101–103) | 2,578 (2,510–2,580) | 4,284 (3,604–4,601) |
| Bytes stored per byte received | 0.31 (0.31–0.31) | 0.32 (0.27–0.33) | | | |
| Error trace readable, s after the ack | 43 (42–43) | 43 (41–43) | | | |
| Window settled, s after its end | 44 (44–44) | 44 (44–44) | | | |
| Window sealed, s after it closes | 39 (38–39) | 39 (39–39) | | | |

No attempt failed.

### TLS and 10,000 rules

Each variant ran at 266,000 spans/s beside a default cluster.

| | Default, phase 2 | `--tls` | Default, phase 1 | 10,000 rules |
|---|---|---|---|---|
| **Spans per CPU-second** | **98,995** (88,296–100,815) | **92,012** (80,915–92,920) | **90,223** (88,060–98,046) | **85,894** (83,545–94,187) |
| CPU µs per span, whole run | 10.1 | 10.9 | 11.1 | 11.6 |
| CPU µs per span, steady state | 9.9 (9.8–11.6) | 10.7 (10.6–12.5) | 10.6 (10.1–11.3) | 11.2 (10.5–12.1) |
| Ack p50, ms | 29 (29–45) | 34 (32–49) | 38 (35–48) | 40 (35–46) |
| Ack p99, ms | 102 (92–284) | 112 (110–304) | 917 (137–4,463) | 598 (159–4,785) |
| Failed attempts | 0 | 0 | 0 (0–20) | 0 |
| Peak RSS, MiB | 3,777 (3,724–4,150) | 4,036 (4,006–4,090) | 4,186 (4,137–4,431) | 4,411 (4,352–4,500) |
| Error trace readable, s after the ack | 48 (48–49) | 47 (47–50) | 49 (48–50) | 49 (49–53) |
| Window settled, s after its end | 53 (51–55) | 53 (51–55) | 53 (51–55) | 55 (51–55) |
| Window sealed, s after it closes | 46 (46–50) | 48 (48–52) | 50 (46–52) | 48 (46–52) |

- **TLS adds 8% (8–9%) to the CPU time.** That includes mutual TLS between nodes and a token on every request.
  The maximum rate with TLS, and its cost at 10,000 spans/s, were not measured.
- **10,000 rules add 5% (4–5%)**, with equal matches per span.
- **Phase 1 had high tail latency in rounds 2 and 3**, in all four clusters, the baseline's included. In round 2, Spanfold
  did not sustain the rate: ack p99 was 4.5 s with 20 failed attempts, and 4.8 s with 10,000 rules. The results were right.
  The probable cause is the shared disk, whose mean write latency was 1.4 and 0.6 ms, against 0.3 ms in phase 2.

### Maximum rate on 4 cores

One run of 120 s per rate. A rate is sustained if no attempt fails, ack p99 is below 1 s, the results are right and the
output keeps up. For Spanfold that means that every window settles within 60 s.

| System | Highest sustained spans/s | Spans per CPU-second at that rate | Next rate tried | Its failure |
|---|---|---|---|---|
| Spanfold | 380,000 | 102,828 | 410,000 | Ack p99 1.42 s, and a window settled after 69 s, with 3.9 cores in use |
| Baseline | 237,000 | 61,103 | 255,000 | A window settled after 61 s, with 3.8 cores in use |
| Peer B | 62,000 | 33,934 | 69,000 | A reply took more than 5 s |
| Peer C | 22,000 | 10,475 | 25,000 | Ack p99 1.15 s |

Spanfold ran alone, at commit `9e0ec93`. Its ack p99 was 127 ms at 350,000 spans/s and 144 ms at 380,000.
The other systems' runs are earlier ones on the same type of machine. B at 62,000 and C at 25,000 shared it with three
Spanfold clusters.

Tail latency limits the peer before throughput does. B completed 76,000 spans/s and C 28,000 with right counts, at 34,814
and 11,161 spans per CPU-second. That limit varies: on a machine whose memory had not been written beforehand, B failed
at 49,000 spans/s with an ack p99 of 3.8 s.

### Targets

| Subject | Target | Measured | Result |
|---|---|---|---|
| Headline at 70% load, against C | 8x | 8.8x (8.8–9.3) | Met |
| The same, against B | 3x | 2.74x (2.71–2.90) | **Missed** |
| The same, against the estimated roofline of 5 µs per span | Within 2x | 2.02x (1.98–2.27) | **Missed** in 2 of 3 runs |
| Headline at 10,000 spans/s, against C | 4x | 3.7x (3.3–3.7) | **Missed** |
| Memory at 10,000 spans/s, against C | At most 20% | 15% (12–18%) | Met |
| CPU time with 10,000 rules, against 1,400 | At most 1.3x | 1.05x (1.04–1.05) | Met |
| Ack p99 at 70% load | 100 ms | 102 ms (92–284); with TLS 112 ms (110–304) | **Missed** |
| Error trace readable, at 70% load | 50 s | 48 s (48–49) | Met |
| Window settled, at 70% load | 60 s | 53 s (51–55) | Met |
| Window sealed, at 70% load | 60 s | 46 s (46–50) | Met |
| Trace by ID among 100M stored spans, p99 | 50 ms | 15 ms ([one run](../docs/querying.md#tempo-api)) | Met, without ingest |
| Search over an hour of those spans, p99 | 2 s | 71 ms for errors; 597 ms for the slowest of 18 full scans ([one run](../docs/querying.md#tempo-api)) | Met, without ingest; too few full scans for a p99 |
| One rule over an hour, p99 | 200 ms | 80 ms ([one run](../docs/querying.md#promql)) | Met, with scaled windows at 5,000 spans/s |
| Ack p99 at other collectors while a node is killed or paused | 500 ms | 94 to 367 ms ([five faults](#faults-under-load)) | Met, at 70% load |
| 3x burst for 60 s from 30% load, or the loss of a node | No refusal from a healthy collector | None ([one run each](#scale-and-sizing)) | Met |

### Reproducing

Use the scripts of release 0.4.0.

```sh
git worktree add ../baseline baseline && make -C ../baseline build
make build build-peer
scripts/bench-round.sh ../baseline/bin/spanfold bin/round-1
```

A round needs 32 cores and takes about 8 minutes. It prints one line per run, keeps the full reports in the given
directory, and exits with 1 if a run failed. To measure one rate:

```sh
# Arguments: the driver and its cores, the system and its cores, the driver's flags.
scripts/bench-pinned.sh bin/spanfold-bench 20-31 bin/spanfold 0-3 --rate 380000 --duration 120s \
    --check large --check-spans 1000000 --check-error-traces 100
```

## Scale and sizing

Each figure is from one run of the [default workload](../docs/internals/testing.md#benchmarks) on AMD EPYC virtual machines with 4 GiB per core,
whose hosts have other tenants. No check found a wrong result or a lost span. Between machines, traffic went
through user-space tunnels (a round trip of 2 ms or more), whose CPU time is not counted. Processor speed may differ by
up to a factor of 2 between such machines.

### Sizing

The figures are what the processes used, with 1,400 rules and a quarter of the spans stored raw. Provide about three
times the cores and twice the network: reduce, store and merge run in bursts, and a failed collector's clients move to others.

| Spans/s | Collectors: cores, memory, disk | Workers: cores, memory | Meta | Network into collectors; into workers | Worker disks per day |
|---|---|---|---|---|---|
| 20,000 (interpolated) | 0.3, 0.4 GiB, 0.5 GB | 0.1, 0.6 GiB | On the workers | 12; 4 MB/s | 85 GB |
| 200,000 | 2.1, 1.5 GiB, 5 GB | 0.5, 6 GiB | On the workers | 120; 40 MB/s | 850 GB |
| 2M | 25, 30 GiB, 50 GB | 7, 80 GiB | 3 nodes: 0.2 cores, 0.3 GiB | 1.2; 0.4 GB/s | 8.5 TB |

All are totals over the role's nodes. Worker memory is mostly 17 bytes per span of the open windows, and is
extrapolated to the default lateness. Disk per day is computed from 97 bytes per stored span, twice. Use one partition
per 60,000 spans/s, and at most about 100,000 spans/s per collector.

**Extrapolation to 10M spans/s.** The first limit is the object catalog, which is in etcd and grows with retention:
one key per block of about 128 MiB. At 2M spans/s and 14 days that is already about 450,000 keys, which garbage
collection and backup read in full. [Object catalog](catalog.md) has measurements with a synthetic catalog of that size.

### Several machines

| | 2M spans/s | 500,000 spans/s | 10M groups per minute |
|---|---|---|---|
| Traffic | 15 minutes, 1.8 billion spans | 4 minutes | 15 minutes at 180,000 spans/s, `--high-cardinality-rule --customers 100000000 --zipf-exponent 0` |
| Collectors, workers, partitions | 32, 16, 32; 3 meta nodes | 5, 4, 8 | 4, 3, 6 |
| Lateness | 5 minutes | 1 minute | 10 minutes |
| Cores in use | 31 to 32 (target: 40) | 7.0 | 2.4 |
| Largest worker's private memory | 4.8 GiB | 1.1 GiB | 1.9 GiB (target: 4) |
| Acknowledgment p50 | 44 to 49 ms | 48 to 51 ms | 46 ms |
| Backlog | Steady at 11 to 12 GiB, at most 20 after a fault | Steady at 3 GiB | Steady at 0.9 GiB |

A span costs about 14% more at 2M spans/s than at 500,000. The first two runs precede [batched reads](batched-reads.md).
In the large rule, one customer's rows of all windows took 0.14 s, and the top 3 of one window 4.9 s.

The check of the 2M run covers every audit, 28,077 rows of 74 rules, and 301 error traces. That of the 10M-group run
covers every audit, 78,920 rows of 200 rules and 300 error traces. It reads the whole large rule, up to 10,450,562 groups
per window, and compares its totals, its group counts and 32,768 groups.

The 2M run had six faults: power loss on a collector and on a meta node, a collector's disk limited to 10 MiB/s for
25 s, a worker cut off for 25 s, and a collector and a worker destroyed for good. Every span was acknowledged and
counted once, and the backlog returned to its level within 90 s of each. The clients of the destroyed collector waited
for their 10 s timeout on every request, which is the run's p99.

Four collectors at 120,000 spans/s, with a lateness of 5 minutes, had their links limited to 100 Mbit/s for 60 s. Clients
retried for up to 151 s, every span was counted once, and the backlog was normal 2 minutes after the limit ended.

To repeat a run on a trusted network, start one node per machine, and then the traffic. The 2M run has 16 generators
with [shards](../docs/internals/testing.md#benchmarks).

```sh
spanfold node --insecure --id "$HOST" --zone "$HOST" --advertise-host "$HOST" --roles "$ROLES" --data-dir data \
    --join "$META_ADDRESSES" --partitions 6 --lateness 10m --listen 0.0.0.0:9481 --meta-listen 0.0.0.0:9482 \
    --api-listen 0.0.0.0:9480 --otlp-grpc-listen 0.0.0.0:4317 --otlp-http-listen 0.0.0.0:4318

FLAGS='--rate 180000 --duration 15m --high-cardinality-rule --customers 100000000 --zipf-exponent 0 --long-interval-windows 1'
spanfold generate $FLAGS --write-rules rules && spanfold rules apply rules --rollout 0s --api "$API"
spanfold generate $FLAGS --max-attempts 12 --ledger ledger.json $ENDPOINTS   # Two --endpoint flags per collector.
spanfold-bench check --api "$API" ledger.json
```

### Cores

One 32-core machine, with the data in memory because its disk is too small. The rows are of commits `21ff544` and `f51a3ee`.

| Cluster's cores | Collectors | Spans/s sustained | Cores in use; by the generator | µs per span | Ack p99 | Share of linear, from [4 cores](#performance) |
|---|---|---|---|---|---|---|
| 16 | 12 | 1,300,000 | 15.0; 12.8 | 11.5 | 701 ms | 86% |
| 32, shared with the generator | 16 | 1,500,000 | 15.3; 12.9 | 10.2 | 964 ms | 49% |

No higher rate was tried. **The target of 80% is not shown on 32 cores**, because the generator takes 13 of them.

```sh
scripts/bench-pinned.sh bin/spanfold-bench 16-31 bin/spanfold 0-15 --rate 1300000 --collectors 12 --workers 6 \
    --node-argument=--partitions=24 --data-dir /dev/shm --duration 90s --window 20s --no-align --long-interval-windows 1 \
    --connections 1024 --max-in-flight 100000 --check large --check-spans 5000000 --check-error-traces 30
```

### 600 collectors

Commit `21ff544` on that machine, with its disk: 401,000 spans/s for 100 s, in 8.1 cores. 15 collectors received 3,333 spans/s
each. None used more than 65 MiB of private memory (target: 80). No attempt failed, and the acknowledgment p99 was at most 378 ms.

```sh
make bench BENCH_FLAGS='--collectors 600 --workers 6 --rate 360000 --extra-rate 41000 --extra-collectors 15 --batch-spans 250 \
    --connections 1200 --duration 100s --lateness 30s --no-align --long-interval-windows 1 --check large --check-spans 3000000 --check-error-traces 30'
```

### A burst, and the default lateness

Commit `c642e08` with the six default nodes on 4 cores, beside other runs. Pass each row's flags to
`scripts/bench-pinned.sh bin/spanfold-bench 4-9 bin/spanfold 0-3 --no-align --long-interval-windows 1 --check large --check-spans 1000000 --check-error-traces 30`.

| Flags | Result |
|---|---|
| `--rate 114000 --duration 130s --window 20s --extra-rate 228000 --extra-offset 50s --extra-duration 60s --extra-error-trace-share 0.3` | No refusal; acknowledgment p99 at most 286 ms |
| `--rate 245000 --duration 120s --lateness 10m` | 11.9 µs per span in the steady state. 70,581 spans per CPU-second, which includes the 11 idle minutes until the last seal and the compaction in that time |

### 10M groups per minute on one machine

Commit `21ff544`, with the six default nodes on 5 cores and the data in memory: up to 10,443,667 groups per window, and at most
555 MiB per worker. All rules settled within 49 s and sealed within 44 s, as [without that rule](#performance).

```sh
scripts/bench-pinned.sh bin/spanfold-bench 28-31 bin/spanfold 23-27 --rate 180000 --duration 150s --data-dir /dev/shm \
    --high-cardinality-rule --customers 100000000 --zipf-exponent 0 --no-align --long-interval-windows 1 \
    --check large --check-spans 1000000 --check-error-traces 30
```

### Faults under load

Commit `21ff544` at 266,000 spans/s, which is 70% of the maximum, with the six default nodes on 4 cores. Each fault lasted 10 s. The figures are of
first attempts at the healthy collectors in the 15 s from its start. They refused nothing.

| Fault | Ack p99, ms | Maximum, ms |
|---|---|---|
| A collector paused | 367 | 755 |
| A collector killed | 94 | 235 |
| A worker paused | 108 | 187 |
| A worker killed; another | 313; 106 | 744; 171 |

Error traces were readable within 56 s, and windows settled within 64 s.

```sh
scripts/bench-pinned.sh bin/spanfold-bench 4-13 bin/spanfold 0-3 --rate 266000 --duration 150s --window 20s --lateness 30s \
    --no-align --long-interval-windows 1 --max-in-flight 100000 --check large --check-spans 1000000 --check-error-traces 30 \
    --fault pause:collector-1@55s+10s --fault kill:collector-0@125s+10s
```

### Other runs on one machine

`make bench` with the named settings, on 32 cores that other runs shared, unless stated. These runs, the variants below and
those on several machines precede [throttled reads](overload.md) and [finalization](stream-finalization.md).

| Run | Result |
|---|---|
| 600 collectors at 401,000 spans/s for 140 s, with a 40 s rollout, three killed nodes and a late error | Exact; acknowledgment p99 237 to 382 ms after the kills. A run at 453,000 spans/s [failed](scale.md#cores) when the disk stalled |
| Idle collectors on 2 cores: 8, 32, 100 | Each: 0.07, 0.06, 0.05% of a core; 17 MiB; 5 sockets; one poll per second. All workers: 3.0, 3.2, 4.1% of a core |
| One of 30 collectors at 10 times the mean load, 145,000 spans/s, on 8 cores with the generator | No refusal; acknowledgment p99 782 ms at that collector |
| One hour at 5,000 spans/s on 2 cores, with 15 minutes of retention | From minute 19 on: 548 to 603 MiB of memory, 541 to 605 MiB of disk, 1,049 to 1,176 etcd keys in 16 MiB. The check covers the last five windows |

### Workload variants

10,000 spans/s for 80 s with a 20 s window, all at once on 18 cores beside the fault tests. Compare them with each other, not with
[the headline](#performance). The cost of 1-span requests is that of a request in the gRPC and HTTP libraries and the kernel.

| Variant | Steady CPU µs per span | Variant | Steady CPU µs per span |
|---|---|---|---|
| Default | 29.5 | Requests of 250 spans | 23.0 |
| 1,100-byte spans | 31.4 | Requests of 8,192, gzip | 19.2 |
| 64 KiB stack traces | 36.3 | Requests of 1 span | 106.2 |
| A 100,000-span trace, and queue hops | 31.5 | JSON | 41.3 |
| 1%; 30% error traces | 29.0; 34.5 | 5% re-batched retries | 31.1 |
| One service with half of the spans | 29.5 | 10 rules | 25.4 |
| Wrong clocks | 32.4 | A rule with a group per span | 32.7 |

## Trace queries

`make bench-tempo` loads 100M spans over 24 hours (about 22 GB of disk) into a cluster with three workers, and times each
request. The figures are from one run of commit `c642e08` with `BENCH_FLAGS='-benchtime 4s'`. The cluster and one sequential
client had 16 cores of a [32-core virtual machine](#scale-and-sizing), and two other benchmarks ran on the rest.
Searches cover one hour, or 4.2M spans.

| Request | Requests timed | p50, ms | p99, ms | Cluster CPU time per request, ms |
|---|---|---|---|---|
| Trace by ID | 871 | 4.6 | 15 | 5.4 |
| `{ status = error }`, 20 traces | 111 | 41 | 71 | 138 |
| A service that does not exist | 501 | 9.1 | 19 | 24 |
| A string attribute without a match | 10 | 412 | 421 | 2,332 |
| A duration without a match | 8 | 514 | 597 | 2,922 |
| Attribute keys | 91 | 56 | 72 | 279 |
| Service names | 387 | 13 | 22 | 30 |

With fewer than 100 requests, p99 is the slowest one. The blocks were on a file system in memory (`TMPDIR`).
Reads from a cold disk or a bucket, concurrent clients and queries during ingest were not measured.

There is no attribute index. A search with few matches decompresses every block in its range, at 0.6 to 0.7 µs per stored
span, divided among the workers.

## PromQL queries

```sh
go test ./test/clients/prometheus -run '^$' -bench . -benchtime 500x  # A cluster with 1,400 rules; about 4 minutes
go test ./internal/server/promapi -run '^$' -bench .                         # A day of results, without object reads
```

The first command times range queries for one rule, from one sequential client, while three workers ingest 5,000 spans/s.
Window, lateness and flush interval are a tenth of their defaults, so that after three minutes a query reads as many
objects as it would for an hour. A real hour of results, and concurrent clients, were not measured.

The figures are from one run of commit `c642e08` with 500 queries per row, on 6 cores of a
[32-core virtual machine](#scale-and-sizing). Two other benchmarks ran on the rest.

| Queried rules | p50, ms | p99, ms | Cluster CPU time per query, without ingest, ms |
|---|---|---|---|
| 500 different rules | 21 | 80 | 58 |
| 50 rules, repeatedly | 12 | 38 | 21 |

## Decoding

Measured with `go test ./internal/otlp -run '^$' -bench Capture -benchtime 500ms` on an OpenTelemetry Demo capture
(64,151 spans, 39 MB of protobuf) that is not part of the repository. This is one run on a 2-core AMD EPYC machine that
was shared with other work.

| Operation | Nanoseconds per span | Allocations per span |
|---|---|---|
| Scan in place | 303 | 0 |
| Scan and validate | 498 | 0 |
| JSON to protobuf | 8,350 | 0.09 |
| Protobuf to JSON | 4,919 | 0.01 |
| For comparison: pdata, decode protobuf | 2,098 | 43 |
| For comparison: pdata, decode JSON | 6,198 | 94 |

## Rule evaluation

`go test ./internal/rules/match -run '^$' -bench .` measures the generated workload. These are the ranges of three runs on
one core of a 32-core AMD EPYC virtual machine. Scanning alone takes 0.3 µs per span.

| Rules | Matches per span | Scan and evaluate, per span | Decode and parse | Compile | Memory | Encoded size |
|---|---|---|---|---|---|---|
| 1,400 | 7.3 | 2.0-2.9 µs | 35-38 ms | 7-10 ms | 2.6 MiB | 37 KiB |
| 10,000 | 7.5 | 1.9-2.5 µs | 199-235 ms | 51-72 ms | 16.3 MiB | 267 KiB |

Each evaluator also has two caches, each limited to 1 MiB of entries.

## Export

These figures are from single runs on a 2-core EPYC machine that other jobs shared.

| Work | Cost | Command |
|---|---|---|
| Forwarding, with 20,000 spans/s of input | 11 µs of CPU time per forwarded span, half of it for gzip. That excludes the check for invalid UTF-8 | `BENCH_FLAGS='--rate 20000 --duration 40s --window 20s --profile' go test ./test/clients/export -run '^$' -bench Cost/forwarding` |
| Encoding a window of 100, or of 1,000,000 groups | 1.2 µs and 1.1 µs per sample | `go test ./internal/export -bench .` |

## An outage of remote write

`make test-export-outage` stops a real Prometheus server for 61 minutes, kills and restarts a worker meanwhile, and then checks
every sample and stale marker. In one run, all 378 windows had arrived 84 s after the server's restart.

## Backup and restore

CPU time of the command plus all three nodes, and wall time in parentheses. Each stored span has 200 random bytes. These are
single runs on 2 AMD EPYC cores that were shared with other work. A restore's wall time is the wait for the new cluster's first hold.

| Command | 1,000 spans | 1,000,000 spans |
|---|---|---|
| `backup` | 0.07 s (0.1 s) | 1.8 s (2.5 s) |
| `backup`, repeated | 0.06 s (0.1 s) | 0.3 s (0.6 s) |
| `restore` | 1.1 s (29 s) | 4.5 s (29 s) |
| `inspect` of the backup | 0.04 s (0.1 s) | 0.7 s (0.9 s) |
| `inspect` of the cluster | 0.04 s (0.1 s) | 3.2 s (4.2 s) |

```sh
go test ./test/clients/backup -run '^$' -bench Commands -benchtime=1x
```

## Ingest beside a query

In two runs on a shared 2-core machine, the slowest acknowledgment took 59 ms without that query and 41 ms with it. The
longest time from a window's closing to its sealing, which includes the 30 s hold, was 34 s without it and 35 s with it.

## The checker

`go test -run '^$' -bench . ./internal/testkit/reference ./internal/testkit/verify` on a shared 2-core AMD EPYC machine: the reference
decodes and matches a span against 1,400 rules in 48 µs, and a check of a 5-request history takes 0.17 ms.

## The generator

Planning and encoding cost 0.66 µs of CPU time per span, with no allocation per span
(`go test -bench Generate ./internal/testkit/workload`, on a shared 2-core AMD EPYC machine). Compression and transport add to that.

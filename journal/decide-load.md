# Loading and following a partition of decide

| Target | Result |
|---|---|
| A load in seconds | **Met**: 0.9 s until serving and 2.0 s in all, against 12.7 s without these changes, for 55M open spans on 3 cores. That excludes the network |
| A pause of 10 s after a worker is killed | **Met**: 7.7 s with 600 collectors on separate machines, in one run. That was 14 minutes into the traffic, and with a complete load, which took 6.1 s for 717 MB |
| The same with 8 partitions loading at once | **Missed** with complete loads: 12.1 s when a zone was cut off in that run. The loads took 5.0 to 11.7 s for 741 MB each. Serving before earlier windows are read came later, and is **not measured** at that size |
| A pause of 2 s in a planned move | **Met**: 0.8 s in the same run |

## The problem

At full size a killed worker stopped all evaluation for 53 s, and so did every planned move ([full-size-0.4.0.md](full-size-0.4.0.md)). One goroutine read 1.7 GB of log and replayed it.

## What each change gains

`go test ./internal/pipeline/decide -run xxx -bench Load`, with `GOGC=50` on 3 cores of an idle AMD EPYC. The log has 26 minutes of 83,000 spans/s from 600 streams: 55M open spans and 5.4M traces.
Objects are copied from memory. Each cell has three runs, in seconds. The rows with one change came from temporary switches. All rows have the new trace index, so the first is faster than release 0.4.0.

| Changes | Load |
|---|---|
| None | 12.7; 12.2; 13.3 |
| Only skipping the spans of closed windows: 754 MB are read | 9.5; 12.0; 11.2 |
| Only prefetching | 8.8; 9.3; 8.9 |
| Only presizing, from the cursor's counts and the catalog | 9.3; 9.3; 9.4 |
| Only huge pages | 13.7; 12.2; 13.7 |
| Only decoding objects in parallel | 5.7; 5.9; 6.7 |
| All | 2.1; 1.9; 2.0 |
| Also serving before earlier windows are read: 240 MB | 1.0; 0.8; 0.9 |

The limit for all identities is about 0.7 s: 55M prefetched inserts of 40 ns on 3 cores. Decoding and the trace states are the rest. The trace states are applied by one goroutine, and bound the last row.
On a machine with three times as many runnable threads as cores, a complete load of 50M spans took 8 s. That is why the last row was built although the complete load met the target when idle.

With real processes on one idle machine, one partition had 50M open spans and 2 cores, and its worker was killed. Results counted a later span after **7.5, 7.0 and 7.0 s**, against 24.0, 29.5 and 27.5 s for release 0.4.0, which ran at the same time on other cores.
That includes the wait for a flush. The spans had arrived within 2 minutes, so the load skipped only a third of the log, and took 2.7 to 3.0 s.

## Options

- **Parallel by window**, as in [the prototype](recovery-experiments-0.4.0.md), needs an index pass, and holds the whole log in memory. Parallel by object needs neither. Adjacent objects share a window, so 32 are in progress, and each takes a set's mutex for 4,096 inserts.
- **A log format with one section per window** would let a load skip closed windows even when a client's clock is ahead. Three numbers in the catalog gain the same in the usual case, and change no object.
- **Earlier windows in a background goroutine** would share the sets with the partition's loop. The loop reads 128 MiB between two cuts instead. A late span makes it read down to that span's window first, and a rejected span all.
  So a fleet that always has such spans gets the complete load's time.
- **A second read from the other holder after a delay** adds work when the network is slow. Heartbeats already fail the calls to a dead holder.
- **A warm standby** was not built.

## Following

A load and a follower's step are the same function, which applies the objects that memory lacks. `TestFollowerEqualsFreshLoad` compares a follower, a fresh load and the owner, through expiries, replaced open objects and failed reads.

The first design let the new owner decide at once. A last commit of the former owner would then find uncommitted digests in memory, and force a whole load. The empty commit that fences it costs one transaction.

## Wrong guesses

- Huge pages alone gain nothing here. Their share in the last rows was not measured.
- Prefetching one cache line per identity instead of two, or 32 identities instead of 128, stayed within 2.05 to 2.48 s.
- An identity as a struct instead of an array, so that it stays in registers, showed no gain on a busy machine.

## Not done

The log still grows while a missing stream keeps windows open, up to the refusal for memory. Flow control bounds it when store or merge stalls. A load opened all Bloom filters of the archive before serving, until [their holders searched them](archive-search.md).

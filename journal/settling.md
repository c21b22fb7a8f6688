# Settling in 20 s, and without missing streams

## Problem

Rules were evaluated after the 30 s hold, so a window settled 47 s after its end. Every watermark was a minimum over all streams. Two
collectors that shared a stream and died together stopped all results until an operator acted, and so did one slow collector.

## Decisions

**A second progress value, and no change to the watermarks.** The alternative was to take a missing stream out of the cuts. But earlier
cuts already hold its positions, and sealing, expiry, backups and trace status all read the same watermarks. `state.Progress` ignores
missing streams, and only settling reads it. The argument for a sealed value is the same as before.

**Decide skips a stream only once the coordinator calls it missing.** Skipping any unreadable range would let a retry in a later flush
become the copy that counts. Its window would then settle without the span and without a warning. So decide commits what it has of the
blocked cut, reports the stream, and waits. For the same reason all missing collectors share one interruption.

**A stream is slow only next to one that is not.** With a plain deadline, a failure of the workers makes every stream missing. The windows
then settle as empty, and alert rules, which ignore warnings, resolve. Likewise no stream becomes missing while none is responsive.

**Lateness is in the coordinator's record.** A coordinator that loses both replicas of a stream resigns, so a timer in its memory would
restart in exactly this case.

**A flush waits up to two ticks for a release.** With a hold of three flush intervals, a new cut and the release of an old one fall due up
to 1.1 s apart. Acting on each would double the commits per collector. Ignoring the release would store traces 10 s later.

**The positions of deferred spans are not committed.** The design asked for that, so that the second pass can store them. As a bitmap they
take 4 KB per flush at 3,333 spans/s, in a record that every worker reads each second. No result needs them, because store has its own
durable copy to evaluate. The reducer remembers cardinality overflows in memory, and after a takeover those spans are folded. For missing
rules, the second pass checks again, which stores the same spans as before. Otherwise a client whose clock is 20 s ahead would now have
spans stored raw: their windows' rules are not fixed yet at the first pass.

**Unconfirmed releases have a bound.** No window closes while a stream is silent, so decide's identities grow by 17 bytes per span. At 100
million spans per partition, which is 28 minutes of open windows at a full one, releases stop and the backlog limit takes over.

**Flushes are not staggered.** A window needs the spans of 10 s after its end. The cut that covers them comes 1 to 2 s later, the release
up to 2 s after that, and the poll and merge's snapshot take a tick each. By that sum 4 s remain for the work itself.

## Measurements

| | Before | After | Method |
|---|---|---|---|
| Settled after a window's end | 47 s | 14 to 18 s | Five windows of `test/operations`, with 2 s flushes, on 2 cores with a load of 35 |
| The same with a killed, paused or isolated pair, a slow collector or a lost zone | Never, or no bound | Within 45 s | Checked for every window in the simulation |
| Decoding each record a second time | | 0.41 µs per span | `decode` of `BenchmarkRecord`, fastest of 10 passes |
| The same, adding only the values of kept spans to the batch | | 0.30 µs per span | `select` in the same run, with a quarter of the traces kept. Every row must still be decompressed and parsed |
| Verdict bytes per span | 1 | 2 | By construction |
| Commits per flush: each stream; each merge partition | 1; 1 | 1; 2 | The simulation counts the first. Merge's second commit has no residuals |

## Not built

Most keeps are known at the first pass, and decide's log already determines which. Copying those spans at once would let the second pass
skip most records, and store error traces after 15 s. But a sampled trace's reason can still become `error`, and forwarding would send
most traces before their roots.

## Found on the way

With a constant delay of 20 s, `sum_over_time(x[5m:1m])` read an unsettled window when settling was late. The move assumed that a
subquery's last step moves by the whole delay, which held only while that was a multiple of the step.

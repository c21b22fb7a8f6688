# An outage closed the windows whose spans clients still held

**Found by** a review of the protocol (by a model), and recorded in [admission-floor.md](admission-floor.md).

**Symptom.** All collectors stopped for longer than the lateness while the workers ran. The retries of the window in which they stopped got a final 400, and it sealed with 10 of 50 spans.

**Cause.** The floor passed the windows that had begun, on purpose: the collectors might have stopped for good, and their spans had to seal.

**Fix.** Every outage stops the floor. An operator says "for good" with `node drain` or `node remove`, which already ended an outage. Afterward, the outage's windows stay open
for a whole lateness, and older ones for [up to the minute](bug-outage-stops-short-windows.md) that an unread request gets. That removed the special case and the field `reported_until`.

**Cost.** While no collector accepts spans, the last `--lateness` of windows stay partial, and their sealed remote write waits.
`TestShutdownClosesFinalizedStream` now starts an unrelated collector if it has stopped the last one.

**Tests.** `TestRefusedSpansStayAdmissible` no longer skips the first window. `TestWindowsSealOnceTheStoppedCollectorsAreDrained`.

## Still open: one collector is cut off

A client that retries only at a collector which is cut off from the coordinator for longer than the lateness is still rejected. The coordinator receives the same messages as if that
collector had crashed, so it must act the same in both cases. There are three choices:

- **Hold the floor while a collector is unreachable.** This was built, and passes the test below. On real processes, the crash of one of three collectors then stopped all sealing for as long as it was down, so the cluster no longer tolerates one failure.
- **Hold it for a bounded time.** That equals a longer `--lateness`, and a longer isolation exceeds it.
- **Admit the spans after the seal.** A sealed window would then differ from the rule over all acknowledged spans, which breaks the third promise.

The collector now [fails its health checks](bug-cut-off-collector-stays-ready.md), so clients that have another address move.
`TestRetriesAtAnIsolatedCollectorStayAdmissible` is expected to fail.

# A restarted collector lost its streams, and healthy traces were stored

- **Found by** `TestCrashedClusterRecovers/0.3.0`, in about one of ten runs on a busy machine. An independent tester (a model) found the cause.
- **Symptom:** After a restart of all nodes, seven healthy traces were stored with `keep_reason=cardinality`. Results were exact.
- **Cause:** A collector loads its rules after its first poll, so its first report always said that it could not reduce, and the coordinator moved its streams.
  After a restart of all nodes, several workers poll as candidates. The loser's poll still listed the stream, and reached the collector after the load.
  The collector then won the first pass, and the new reducer ran the second, which stores every span of a record whose overflows it does not know.
- **Fix:** A collector reports that it can reduce for 5 s after its first poll. A quick restart now moves no stream, which also keeps that work from the workers.
- **Measured:** In the simulator, all nodes restarted within 200 ms while a flush with overflows was due. Every span was stored in 3 of 89 seeds before the fix, and in 0 of 292 after it.
- **Rejected:** Ignoring the flushes of a poll that was answered with a refusal, because the loser's poll is not that one. Keeping the overflows of a stream that one poll omits, because the reducer had changed.
- **Cost:** A collector that cannot load its rules keeps its streams 5 s longer, and may be given others in that time.
- **Test:** `TestRestartedCollectorKeepsItsStreamsUnlessRulesAreUnreadable`.

# Fault tests on real processes

The simulator replaces etcd, sockets, signals and files, so `test/faults` covers those. All figures here come from a
shared 2-core machine with a load average of 25 to 110.

## Partitions

| Option | Result |
|---|---|
| TCP proxies | Not built. They would need one per pair of nodes and port, and etcd advertises one peer URL |
| One namespace, with nftables matching the socket's group | Not built. It needs one more package, and connection marks for replies |
| One namespace per node, with `ip rule ... blackhole` in the routing namespace | Chosen. It needs only iproute2, and drops silently by address and port. `quorum_partition` asserts that it takes effect |

## Measuring a sealing gap

"One seal within 30 s of the fault" passes on work that was released before it. The test therefore keeps a single fault
until a later seal, and limits every gap up to the next episode. An outage can also stall sealing later, by the hold or
by the lateness plus the hold, and the gap then appears under a later episode. The log has every seal with its cuts.

## Findings

| Observation | Cause |
|---|---|
| From reading the code: replacing meta nodes cuts off the running nodes | They knew only their `--join` addresses. The store now discovers members |
| From reading the code: an etcd connection can stay silent after a partition | TCP's retransmission backoff. It now has a user timeout |
| Open files of a worker rose from 32 to 55 | Likely the idle connections between nodes, which had no timeout, even to removed nodes. The baseline was also taken too early |
| 57 s without a seal after `kill_all` | A minute earlier two of four nodes were unreachable, and a third's clock was 48 h behind. By the code, that sets the cluster time and discards all boundary crossings, so the floor stalls for the lateness; the timing matches. They are now kept. The first guess, an earlier quorum loss, was wrong: that build already handled it |
| Gaps of 30.1, 30.5 and 33.5 s | Unknown. The CPU was saturated during each |
| No redundancy for 70 s at a load average of 100 | Every collector hedged every few seconds. A frozen stream is unanswered until it is closed, and any unanswered stream blocks releases |

## Errors in the first version of the test

- It took the steady level at the first merged cut, before any span was flushed. It now waits for a settled window.
- It used `metadata_key_count`, which includes the catalog of long-lived objects (57 before, 270 after). It now reads
  etcd and leaves those out.
- It compared stream bytes, which vary by a whole 8 MiB segment per replica. It now counts segments.

The corrected check was reviewed by someone who did not write it. It does not cover decide's log, which the one-hour
run and the simulated retention test do.

## The full runs

Twelve seeds each time, with no change to the test's limits, schedule or seeds.

| Run | Outcome | Causes and fixes |
|---|---|---|
| 1 | 7 of 12 seeds failed | Two clocks 15 minutes ahead became a majority while a third of four nodes was cut off: 124 violations, windows settled early and whole traces called `old_root`. Unreachable nodes now count. One broken link stopped a node's ingest for two minutes: now it takes two links, for one minute. Gaps of up to 35.8 s: a failover lost 6 s of coordinator uptime, and unreachable nodes slowed every tick to 2.5 s |
| 2 | Passed; longest gap 29.3 s | |
| 3 | 1 seed failed, with a gap of 30.07 s | After a quorum loss, everything held was released at once, and the windows that closed late waited for a new hold although their spans were merged. Such overdue windows now seal on the audit alone |
| 4 | Passed; longest gap 20.4 s, slowest acknowledgment 4.0 s, 2.13M spans | |
| 5 | With batched reads, 1 seed failed with no violation: 118 spans were said to lack a final reply | The test was wrong. `kill_all` was followed at once by faults on all three collectors, and the client's backoff put the next attempt 51 s after the first, beyond the lateness of 40 s. The rejection was correct and final, but the summary lists such spans as in doubt. An independent review found that the first replacement also let an early floor and a wrong error code pass. Every rejection must now state a floor that is a whole lateness old |
| 6 | The same seeds passed; longest gap 21.0 s, slowest acknowledgment 3.9 s, 2.14M spans | |
| 7 | Seeds 101 to 112 with `-interfaces` passed: 246 faults, 2.03M spans, longest gap 18.4 s | |

## The second independent check

An independent review listed the promises again, before reading the tests. The runs lacked backups,
retention, bucket outages, rule changes, the cardinality budget, finalization and gRPC forwarding.

**Retention** conflicts with a history check that reads everything at the end. A client that archives each reply before it
expires was not built: it would have to finish during the faults, and would not see data that is half deleted. The retention
is instead shortened after the history check, whose verified replies become the expected values.

**Paths that clients cannot see** are proved from etcd's keys. Counters were rejected, because a kill resets them.

**`remote_write_partial`** had been changed from "a retry is equal" to "a retry is not lower". That matches the docs, but
neither version had a lower bound, so an export that sent zeros or skipped windows passed. `remote_write_settled` adds it.
`forward_status` also still allowed `complete` for a trace that is not kept.

| Finding | Evidence | Fix |
|---|---|---|
| An expiring window was returned as sealed with only some groups, because each partition deletes at its own time | `retention_whole`: 290 violations in the first run, such as 586 of 1,003 spans | Queries skip all windows up to the newest that any partition has deleted. Remote write already did |
| Status was `redundant` with a finalized stream if both processes were running, although one may have ended it for a damaged copy | From reading the commit; then `redundancy`: 6 violations after a pause | A finalized stream is not redundant |
| A worker reads a finalized stream at the addresses in its registration. If the surviving replica restarts at another address, reduce waits for the copy after 90 s | From reading the commit; not reproduced | Reads use the node's current address |

Reading finalization gave no way to lose an acknowledged span with one failed disk. A cut that races with it covers only
positions that both replicas have synced, the tail is always saved, and an owner and a worker that both reduce compare one revision.

Seeds 201 to 224 then ran on 32 cores in 18 minutes: 496 faults before the expiry, 5.4M spans, no violation, a longest gap of
21.4 s and a slowest acknowledgment of 3.8 s. They saw 216 finalized streams, 1,940 compacted objects, 194 rule changes and
673 blocks deleted from buckets. Redundancy took up to 68.5 s to return.

Six seeds failed the count of live etcd keys, with 156 to 188 against limits of 148 to 160. They were the six with 17 or more
rule changes. The test was wrong: the rule history is permanent, and it had counted that as transient. In seed 223, 89 of 160
keys were rule sets, activations and versions. Those now have their own bound, which also lowers the tolerance for the other keys.

A second reader accepted that change. Its weakness: a rule set that adds fewer than three keys hides as many leaked rule keys.

The repeat at `c642e08`, after the last change to the source, passed with seeds 301 to 324: 494 faults, 5.19M spans, no violation,
a longest gap of 22.3 s and a slowest acknowledgment of 3.6 s. So did one cluster at 10,000 spans/s and 400 new simulation seeds.

## After the corrections of release 0.1.0

The first run of seeds 1 to 12 had 248 faults and no violation of the history check, but every seed failed two interface checks.
Both checks were wrong. The expected label of a field kept the scope `event`, which no generated rule had used before. The search check
still selected spans by their end time, after searches had changed to Tempo's overlap of the trace. It now bounds the matches by that
definition, and requires the same spans as before.

In the second run eleven seeds passed. Seed 3 was not redundant within two minutes of a link partition. Its metadata log showed two healthy
nodes losing all their streams in turn, with no fault active, as an exclusion causes. Searches were failing to scan blocks at that time: they now read
older blocks, from a bucket that the test delays. The link monitor took any timeout for a broken link, also that of a scan. It now ignores scans.
No log names an exclusion, so this cause is inferred from the metadata, and confirmed only by the monitor's unit test.

In the third run seed 3 passed its faults and the history check. A later search failed, because its node had no free local port for
the bucket, which served 292,000 reads. The client now keeps more idle connections.
A search also [makes far fewer reads](trace-search.md#reads-of-the-bucket). No fault run has confirmed either change yet.

# The promises, and an independent check

An independent tester (a model) listed what the brief and the manual promise, recorded clients' requests and replies on real processes under faults, and compared the two.

- **Met:** no run with one disk fault at a time lost a span, counted one twice, or gave a wrong sealed row or a false `complete`. Splits leak no goroutines, files or keys.
- **Missed:** a burst can end the withholding of low windows, and a lookup can fail while a worker stops. Both are [known issues](../docs/known-issues.md).
- **Not measured:** the rows that say "Not checked", and a worker's heap over a long time.

All runs used one busy machine, windows of 5 or 10 s, and at most 500 spans/s. So they check answers, and not speed or size.

## The runs

They began at commit 1bc51bd9. The longest fault run had 34 faults and changes, and 385,000 spans.
Shorter runs of Faults, Interfaces and Combiners were repeated at commit 64973ad4, with about 247,000 spans, and had no violation.

| Run | Cluster and faults | Checked by |
|---|---|---|
| Faults | `test/faults` with `-trace-rules`, and the new `split` and `change_settings` beside its faults | The reference evaluator: every sealed row, audit and trace |
| Interfaces | The same with `-interfaces` | Also PromQL, the Tempo API, both exports, a restore and an expiry |
| Archive | A `--trace-memory` of 5 or 20 s, and traces that continue after over 2 minutes. One or both holders of an archive object are killed, paused, emptied or drained, or a running one's files are damaged. Forwarding fails for 3 minutes around a split. A restore goes from 6 to 4 partitions | A script outside the repository, with its own evaluator. It reads every API throughout |
| Combiners | 8 collectors and 4 workers. A collector and a worker are killed, paused or cut off together. A split, a rolling restart, and a crash of all | That script |
| Outages | Five outages of the metadata, of 110 s each, with the coordinator killed or paused, all workers paused, or all clocks 30 minutes ahead | That script |
| Mixed | Rule changes, both nodes of a stream killed or paused, a zone cut off, broken links, old and empty disks | That script |
| Withheld | 4 of 6 collectors are killed, in 5 of 12 cases also the coordinator. Clients move, wait or drop their spans | Each PromQL value against the spans that were generated |
| Usage | Large rules, before and after a restore. Then 34 collectors, of which one is killed or paused just before a status request | `/usage` against the rows |

## The promises

"Not checked" means by these runs. Most of those rows have tests of their own.

| Promise | Source | Check | Result |
|---|---|---|---|
| **Spans and results** | | | |
| An acknowledged span survives the loss, rollback or corruption of one disk | Brief; [concepts](../docs/concepts.md#guarantees) | Faults, Archive, Mixed | Held |
| It counts once in each active rule version, through retries and crashes | The same | All with a history | Held |
| The spans of a failed request count in every rule or in none | Concepts | Faults | Held |
| A sealed row equals the reference, and never changes | Brief; concepts | All with a history | Held |
| An unsealed window is labeled partial | The same | Faults, Interfaces | Held |
| A settled window has each span acknowledged within 10 s of its end, unless collectors are missing | [Concepts](../docs/concepts.md#window-states) | All with a history | Held |
| Beyond a cardinality budget, spans are stored raw and still counted | Brief; [rules](../docs/rules.md#rule-files) | Archive, Mixed | Held |
| Collectors on different rule sets give one exact window | Brief; [managing rules](../docs/managing-rules.md#pending-changes) | Interfaces, Mixed | Held |
| A rejected span is stored, reported, and in no result | [Concepts](../docs/concepts.md#time) | Archive, Mixed | Held |
| A refusal or an outage makes no span late | [Concepts](../docs/concepts.md#refusals) | Outages | Held |
| A jump of most clocks closes no window early | [Concepts](../docs/concepts.md#clock-steps) | Outages | Held |
| Sealing catches up after an outage of the metadata | [Journal](bug-metadata-outage-as-downtime.md) | Outages | Held: within 60 s, with requests |
| PromQL withholds a window that may lack over 1%, until the clients have moved | [Concepts](../docs/concepts.md#missing-collectors) | Withheld | Held with over half of the traffic affected. **Failed** in 1 of 3 cases with 5% and clients that did not move |
| Rules across spans are exact, whatever the order and the retries | [Rules](../docs/rules.md#rules-across-spans) | Faults, Interfaces | Held |
| Combiners lose and repeat no flush | [Architecture](../docs/internals/architecture.md#combiners) | Combiners, Withheld | Held |
| Partitions move without a wrong result | [Operating](../docs/operations.md#when-a-node-fails) | Faults, Archive | Held |
| A slow worker's delegates change no result | [Architecture](../docs/internals/architecture.md#slow-nodes) | Only short pauses | Not checked |
| 10M groups per minute; 2M spans/s; the delays and costs | Brief; [performance](../docs/performance.md) | | Not checked |
| A full disk or overload refuses spans, and drops none | Brief; [sending](../docs/sending-spans.md#overload) | | Not checked |
| **Traces** | | | |
| An error or a keep rule within the hold keeps the whole trace | Brief; concepts | All with a history | Held |
| A trace with folded spans is never `complete`, and gives their count | Brief; [concepts](../docs/concepts.md#trace-status) | All with a history | Held |
| A kept trace's later spans are kept, also from the archive and while one holder fails | [Decide](../docs/internals/decide.md#archive) | Archive | Held |
| A damaged archive object folds no span | The same | Archive | Held |
| Two failed workers cost only time | [Concepts](../docs/concepts.md#guarantees) | Archive | Held. Results stop meanwhile, which the manual now says |
| The sampled share follows the ratio and the sample rules, and a sampled trace is whole | [Rules](../docs/rules.md#sample-rules) | Faults | Held. Any of the run's ratios was allowed for a trace |
| A trace that reaches a keep rule's bound is kept | [Rules](../docs/rules.md#trace-bounds) | Faults | Held |
| A stored span has all its fields | [Sending](../docs/sending-spans.md#validation) | Faults | Held |
| An exemplar's trace is stored | [Querying](../docs/querying.md#series) | Faults, Interfaces | Held |
| Below its limit, a search has every stored match, and no other | [Searching](../docs/searching.md#results) | Interfaces, Archive | Held |
| A search that relates spans matches whole traces | [Searching](../docs/searching.md#operators-between-filters) | Archive, Combiners: one query with `>`, after the faults | Held |
| Ad hoc metrics of errors are exact | [Searching](../docs/searching.md#accuracy) | The same, one count | Held |
| An estimate is within its margin | The same | | Not checked |
| **Reads and exports** | | | |
| PromQL's series, counters and exemplars equal the native rows | [Querying](../docs/querying.md#promql) | Interfaces | Held |
| Remote write sends every sealed sample, and no other | [Querying](../docs/querying.md#remote-write) | Interfaces, Mixed | Held |
| Its counters count each span once, and never decrease | [Querying](../docs/querying.md#counters-in-remote-write) | Archive, Combiners | Held |
| Every stored span is forwarded, and never with a false `complete` | [Querying](../docs/querying.md#forwarding-traces) | Interfaces, Archive | Held |
| `/usage` has each rule's groups, also after a restore | [API](../docs/reference/api.md#status-and-usage) | Usage | Held |
| Status is not redundant once a node has failed | The same | Usage; relayed probes only in the simulator | Held |
| **Changes** | | | |
| Changed settings keep results exact | [Changing](../docs/changing.md#settings) | Faults, Interfaces | Held. The hold was checked as 30 s |
| A split outlasts any node's failure, and keeps results and old data | [Growing](../docs/growing.md#splitting-partitions) | Faults, Interfaces, Archive | Held |
| A rolling restart loses nothing, and leaves every object readable | [Changing](../docs/changing.md#rolling-restarts) | Faults, Combiners, and four kinds of query every 50 ms | Held, but see below |
| Nodes can be added, drained and removed under load | [Operating](../docs/operations.md#nodes) | Faults, Archive | Held |
| A restore has the sealed rows, the stored spans and their summaries | [Operating](../docs/operations.md#backup-and-restore) | Interfaces, Archive | Held |
| Nothing expires early, or in part | [Operating](../docs/operations.md#retention) | Interfaces | Held |
| The metadata survives two stopped members, or one damaged disk | [Operating](../docs/operations.md#metadata) | Faults | Held |
| `node recover`, an accepted loss, and upgrades | Operating; changing | | Not checked |
| Teams: isolation, quotas, raw budgets and their usage | [Teams](../docs/teams.md) | | Not checked |
| TLS, tokens, limits, the web page, the importer and the packages | [Deploying](../docs/deployment.md) | | Not checked |

## Findings

**A burst ends the withholding for good.** With 5% of the traffic waiting for dead collectors, a window with 94.6% of its spans was served after 90 s. The clients sent two batches per second, so one batch more in 10 s looked like their arrival.
[That design](withheld-windows.md) names the limit, but the manual did not. Withholding again at a later fall is the option that it rejects. `TestBurstEndsNoWithholding` is expected to fail.

**A lookup can get 503 while a worker stops.** It needs its partition's summary, and the worker exits before another has loaded that. In 8 restarts with the lock, up to 8 lookups failed each time, at 20 per second.
No search, PromQL query or read of results did. The error was a bare "connection refused", and now names the summary. `TestLookupsSucceedWhileWorkersRestart` is expected to fail.

**Two workers that share an object stop new results.** The archive's search adds a cause, but in these runs decide's log had already stopped a partition. The manual said so only of queries.

**Silent corruption and a lost disk are two faults.** One run damaged a running worker's archive files, and emptied another worker 35 s later. Nothing had read three of the copies, so status had said redundant.
Decide stopped rather than fold a span, and collectors refused. `node remove --disk-lost --accept-data-loss` of the first worker resumed both. The traces of those objects became `incomplete`, though one with too low a `folded_span_count`.
The manual now says when status learns of corruption.

**Splits leak nothing.** Two earlier runs had exceeded the limit on resources, which compared 8 times the partitions with the level before the split. The first three rows are the idle levels at the end of a run.

| 24 partitions | A worker's goroutines | Its open files | etcd keys | Transient files |
|---|---|---|---|---|
| From the start, after one pause | 305 | 126 | 260 | 1,024 |
| Split twice from 6, then 10 episodes without a restart | 246 | 124 | 149 | 374 |
| Split twice during faults, then 17 episodes with restarts | 245 | 118 | 157 | 432 |
| For comparison, 6 partitions under load | 135 | 70 to 78 | 250 | 780 |

`test/faults` now takes the level again after a split, and keeps its limit of 25%.

**False alarms.** With a trace memory of 5 s, a root that a fault delays is `old_root`, as documented. The checks of `-interfaces` did not know that rules across spans seal and are sent later.
A folded span can reappear as the rejected copy that a paused collector stores later, and still counts as folded.
After a failover, remote write repeats samples that are older than its newest.
For a few seconds after a new coordinator started with wrong clocks, `as_of` followed them, which is a known issue.

## Changed tests

| Test | Review |
|---|---|
| `TestLowWindowsAreWithheld` | As strict: a usable window still needs every span. Its larger requests only avoid a real fall of the traffic by 1%, which is a stated limit |
| `TestSealingAfterOutageWaitsOnlyForRequests` | The same assertions. Its former fault is now in a stricter test |
| `TestWorkersRelayProbesOfStatus` | Stricter. `TestRelayedProbesReportEachFaultAtOnce` adds failed relays, pauses and partitions |
| `TestOutlineNeitherRetainsNorReadsTheWholeFilter` | It replaces an expected failure. It bounds a table's outline at a 500th of its filter, and a constant bounds their cache |
| Decide's tests of shards, restores and expiry; the starvation test | The same assertions, the first with more traces. They now use a stub for the search, whose own tests and the Archive run cover the holders |

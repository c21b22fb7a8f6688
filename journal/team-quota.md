# The teams' ingest quota and usage

| Target | Result |
|---|---|
| The quota holds within 10%, with 3 to 3,000 collectors | Met for each minute from 20 s after the start, if the quota allows 5 requests per second. With 2 per second the worst minute was 12.1%, and the worst 3 minutes 3.0% |
| The same in the first seconds | Missed by design: the burst and about 2 s of the excess pass |
| No call on the acknowledgment path, and no cost without teams | Met |
| Coordination does not grow with collectors times teams | Met, except for a refused team whose requests keep reaching new collectors: all then get its ratio |
| Well under 3% of the CPU time with 250 teams | Met with 3 collectors: 0.8% more, and about 1.3% by profiles. Not measured with 600 |
| `/usage` within 1 s at 600 collectors | Not measured. It adds one call to the coordinator, whatever the number of collectors. It took 0.1 s with 3, and 0.7 s for a new window |

## The problem

Nothing limited what a team sends. A quota of 1,000 spans/s over 600 collectors leaves each 1.7 spans/s, and an SDK's request has 512. So a collector sees the team once in minutes,
and must still decide about that request without asking.

## Options for the quota

| Option | Result |
|---|---|
| An equal share for each collector | Not built. It refuses a team that is within its quota on one connection |
| Shares by recent demand, or leases of tokens | Not built. Demand at one collector predicts nothing if requests are rare. One request of credit for each of 3,000 collectors is 25 minutes of that quota |
| One leaky bucket at the coordinator, and an admission ratio | Chosen. The ratio is right wherever a request arrives, and the bucket's level corrects its errors |

Each collector also applies the whole quota alone, which can refuse no team that is within it. That bounds the onset in a small cluster, and any excess without a coordinator.
Counts travel in the answers to polls, in numbered batches that a later poll acknowledges. Cumulative counters would leave a new coordinator without a baseline for a collector that seldom sees the team.

## Accuracy

`go test ./internal/teams/quota -v -run Admitted` runs the real gates, meters and allocator in virtual time. It reports the worst of all minutes from 20 s to 380 s, over three seeds.

| Traffic | Collectors | Worst minute |
|---|---|---|
| 3 times the quota, 5 retries | 3 | 1.4% |
| Twice the quota, requests of 512 spans | 3,000 | 0.6% |
| 30 times the quota | 600 | 2.3% |
| Unlimited retries | 60 | 2.7% |
| 90% at one collector, which changes every 7 s | 60 | 1.3% |
| All spans in every fifth second | 60 | 1.5% |
| 4, 12, 30 and 100 clients with one request in flight | 3 to 30 | 8.4%, 7.2%, 4.5%, 4.7% |
| A fifth of the answers to polls lost | 30 | 2.7% |
| No coordinator for 40 s; a new one after 8 s | 30 | 5.1%; 1.6% |
| 1,000 spans/s in requests of 512, with and without retries | 600; 3,000 | 8.4%; 12.1% |

The controller was tuned on these scenarios, so they are no independent check. These are:

- The cluster simulator, with real polls, relays and a killed coordinator, stays within 10% of 50 spans/s. Its usage equals the clients' counts.
- Six collector processes got `spanfold generate --rate 10000`, with 5 attempts per span. Two teams had quotas of 400 spans/s, and offered 18 and 9 times that with their retries. From 20 s to 80 s they got 400 and 398 spans/s.
  In the minute from 10 s after a SIGKILL of the coordinator they got 408 and 403. A third team, within its quota, had no refusal.

## What failed

- **The ratio as target rate over offered rate.** An SDK has one export in flight, so it offers more once more is admitted. With 12 such clients a minute was off by 33%. A rising ratio now assumes that the rate of
  *refusals* stays, which is exact for those clients and only slower for others: 7.2%. My first guess had been that the randomness of large requests would be the hard case.
- **Forgiving at most 60 s of the quota at the onset.** 100 clients sent 170 s of it before the first ratio, and then had a whole minute refused. Now the whole onset is forgiven, and the next one only once that is 8% of the quota since.
  So bursts every 30 s cannot evade it.
- **Stored bytes as a share of the blocks' size, for every reader.** A block's size depends on all teams' values, which a team's token must not learn. Stored bytes are now the uncompressed size of its own spans,
  and only the `read` scope gets the estimate on disk, and the shares that depend on values. That estimate's weights are a guess: its error per team was not measured.

## A request with several teams' spans

| Option | Result |
|---|---|
| Refuse all of it | A gateway's queue fills with retries, and it drops all teams' spans |
| Store the other teams' spans, and return a retryable error | They are timely at first, but the queue fills in the same way, and each retry uses their quotas |
| Accept all of it | No quota holds behind a gateway |
| Accept the others, and reject the excess by `partial_success` | Chosen. Only the team above its quota loses spans, and the response, the usage and an alert say so |

These were reasoned, not built. The price is that a brief excess behind a shared gateway is dropped where a retry might have saved it.
The request is divided before it is parsed, so a refused span adds nothing to a dictionary. The status is 429, because a balancer may eject a node that returns 503.

## Cost

Six clusters of 3 collectors and 3 workers ran at once on a busy machine, each with 1,400 rules and 150 s of 30,000 spans/s. Three had 250 teams, with quotas that none reached and no rules of their own.

| Measurement | With teams | Without |
|---|---|---|
| CPU time until 50 s after the traffic | 75.1, 75.2 and 75.8 s | 73.8, 74.8 and 75.7 s |
| The collectors' part of that | 50.3, 50.9 and 50.9 s | 49.7, 49.9 and 50.6 s |

Seven earlier pairs compared one minute in the middle of a run, and showed 1% to 8% more with teams. That method is too noisy: two clusters without teams differed by 0.6% and by 10%.
Profiles attribute 1.1% and 1.4% to this code, of which counting the stored spans' bytes is about 0.4 points.

| Benchmark | Time |
|---|---|
| `BenchmarkApplyQuotas`: a request of 50 spans; of 1,000 resources with 8 spans each | 0.9 µs; 78 ns per span. Without the cache of owners 1.8 µs and 164 ns |
| `BenchmarkTick`: the coordinator with 600 collectors that each see 50 of 250 teams | 4 ms per second, and 630 bytes per answer |

An independent tester (a model) gave each team a recording and a keep rule, and moved the teams between two clusters with 15,000 spans/s each. In four periods of 100 s, the cluster with teams used
1.6%, 0.9% and 3.6% more CPU time, and 7.0% less. Its collectors differed by -0.3% to 1.2%; the noise was in the workers.

# Moving a partition by following

| Target | Result |
|---|---|
| A planned move pauses evaluation for at most 2 s | **Met**: 0.8 s for a returning worker, in one run with 600 collectors on separate machines. Also in the simulator, and in one drain with 50M spans: the load took 8.7 s, and the flushes during and after it were evaluated in 5.5, 4.4 and 2.1 s, against 2.8 to 5.8 without a move |
| A dead zone's partitions spread evenly, move once, and return by following | **Met** in the simulator, with 9 workers and 18 collectors |
| A slow worker delays settling by at most 5 s | **Missed** at full size with the first detector: 61 s. The second moves a blocked store in the simulator after 12 s instead of 54. In one run on one machine, it found a worker that ran for 5% of the time after 7 s, and windows settled in 16 s. It is **not measured** at full size |

A [CPU probe](slow-workers.md) has since replaced the detector below.

## The problem

Every move was a cold load, during which no stream is evaluated. A returning worker therefore [stopped all results for 54 s](full-size-0.4.0.md), and a returning zone for good.
The previous fix made each move wait for the previous load, which only made the pauses consecutive.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Where is a move's state? | `followers` in the coordinator's record, so a new coordinator continues it | In polls: lost with the coordinator |
| How many at once? | One per target. They pause nothing, so a zone returns in one round | One per cluster: eight consecutive loads |
| When? | Only while every partition is current. A slow partition is exempt from that for its own move | At any time: loads compete with catching up |
| The owner dies during a move | Its follower takes over, whatever its phase | The least loaded worker starts from nothing |
| The coordinator has a partition, and a worker is idle | The partition moves | Passing the role on is cheaper, but a new term must find the time again |
| What is a slow worker? | The owner of a partition that is 7 s behind the median in one flush, or 5 s in two, while the median is on time | CPU time alone: it does not show whether results are late |

The first detector wanted a lag of store or merge for a quarter of 2 minutes. At full size, a worker that ran for a third of the time took 15 s for its first merge, and its follower started only after 38 s.
The guess that moves should be rare was wrong, because they pause nothing. The second also compares decide, which lags first, and acts on one flush.

That worker also held objects, so other partitions lagged because of it. The latency of its polls tells it from them: 20 ms above the median lowers the threshold to 4 s, and the highest wins.
The view names it, so that readers and writers can prefer other holders.

A lag does not count for 20 s after a load or a pause, which would otherwise cause a move at each of them.
A partition can be slow on any worker, as with one huge trace. So it moves at most every 10 minutes, one worker is found slow per 30 s, and planned moves avoid it for 10 minutes.
A follower that is not current after 5 minutes is avoided likewise.

None of these alternatives was built, and the thresholds are reasoned, not tuned.

## What remains

- SIGTERM moves a worker's partitions at once, with the pause of a failure. Only a drain avoids it.
- A worker that has recovered is avoided for the rest of its 10 minutes.
- A drain waits for as long as some partition is catching up.

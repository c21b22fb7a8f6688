# Moving a partition by following

| Target | Result |
|---|---|
| A planned move pauses evaluation for at most 2 s | **Met**: 0.8 s for a returning worker, in one run with 600 collectors on separate machines. Also in the simulator, and in one drain with 50M spans: the load took 8.7 s, and the flushes during and after it were evaluated in 5.5, 4.4 and 2.1 s, against 2.8 to 5.8 without a move |
| A dead zone's partitions spread evenly, move once, and return by following | **Met** in the simulator, with 9 workers and 18 collectors |
| A persistently slow worker loses a partition | **Met** in the simulator for a blocked store, after 54 s. **Not measured** with real CPU limits |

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
| What is a slow worker? | A partition whose store or merge is over 3 s behind the median for a quarter of about 2 minutes, while the median is on time | CPU time: it does not show whether results are late |

A partition can be slow on any worker, as with one huge trace. So it moves at most every 10 minutes, the cluster makes one such move per 2 minutes, and balancing avoids its former worker for 10.
A follower that is not current after 5 minutes is avoided likewise.

None of these alternatives was built, and the thresholds are reasoned, not tuned.

## What remains

- SIGTERM moves a worker's partitions at once, with the pause of a failure. Only a drain avoids it.
- A new coordinator forgets which workers were slow.
- A drain waits for as long as some partition is catching up.

# Slow hosts: shedding work instead of moving partitions

All delays are the worst settling time in seconds, in the simulator. **None of this has run with 144 workers.**

| Target | Result |
|---|---|
| One worker with a third of its CPU time: 5 later | **Met:** 1 to 1.5 later in two seeds, without a move. Before, 2.5 with one |
| The same with two changing slow workers of 12, which are 40 to 65% busy | **Missed:** 24.5, 44, 31 and 28, against 18.5 to 20 without a fault. Before, 67, 75, 144.5 and 91 |
| A zone's loss with workers that are a fifth busy: 45 | **Met in 7 of 8 seeds:** 36 to 46.5. Before, 39, 47, 49.5 and 45. The rest is the loading of the partitions, so the test remains an expected failure |
| A zone's loss and return with a slow worker: 60 | **Met in 3 of 4 seeds:** 43, 73.5, 47 and 44. Before, 117, 109.5, 80 and 111 |
| An overload moves nothing, and ends | **Met:** its tests pass unchanged |
| A planned move pauses evaluation for at most 2 | Not measured again |

"Before" is commit 05dc24e9. The later figures also include the search of the archive on its holders. The simulator's probe always saw a slow host, so "before" is better than the real cluster was.

## What the large run showed

[That run](large-size.md) blamed slow hosts for the tail of decide. **That was wrong.** It had two causes.

| Step | The last ones | Cause |
|---|---|---|
| Decide | worker-1 in 28 flushes, worker-85 in 15, then 131, 104 and 101 | Each had received a partition after the preload. From then on its decide took 0.2 to 1 s per second instead of 0.02, also with little steal. A goroutine profile shows it reading archive pages from another worker, one at a time. The holders now search the archive |
| Merge | worker-107, worker-14 and worker-84 | Steal. In minutes 6 to 10, worker-14 was busy for 1.08 of its 3 cores and lost 1.35, so it was 2.25 times slower than without steal. The median worker was busy for 1.12 and lost 0.12 |

The probe missed worker-14. It allows a timer to be 5 ms late, and a host probably takes single processors for less than that. It now also reads the kernel's steal, relative to the busy time.
Applied to the run's samples of 10 s in which a worker lost 30% or more, that exceeds 1.7 times the median in 44 of 47 for worker-14, in all 85 for worker-107, and in 15 of 23 for worker-84. All exceed 1.25.
Typically 6 workers were above 1.7, and at most 21, with 3 spare workers. So moves to spare workers cannot be the remedy, and the polls now name one worker in four instead of eight.

## Each change

The first scenario has two of 12 workers with 35 to 60% of their CPU time, and another one each minute. The second has one such worker before and during a zone's loss. Each row removes one change.

| Without | Changing workers, seeds 0 to 3 | Zone's loss, seeds 0 to 3 |
|---|---|---|
| Nothing | 24.5, 44, 31, 28 | 43, 73.5, 47, 44 |
| The wait of 2 minutes before a slow worker's partition moves | 53, 107.5, 56, 37 | |
| Delegates for store and merge | 20.5, 74, 26, 41.5 | |
| Shedding from a slowdown of 1.25 at a high load | 24.5, 44, 31, 45 | |

- **Not moving gains the most.** A follower's loading saturated its worker for up to a minute and delayed that worker's own partition, which then had a second one. By then another host was slow. A slow worker that only decides is 30 to 60% busy.
- **Delegates help the bad seeds, and cost the good ones 4 to 5 s.** In the real profiles store and merge are 30% of a worker's CPU time and decide 14%, and the slow hosts were last in merge. So they may gain more there.
- **Workers with added partitions are no combiners.** Alone, and in an earlier form of the second scenario, that gave 83.5 and 103 instead of 114.5 and 77.5, which shows nothing. It follows from the real profiles: the verdict relay alone was 12% of worker-85's CPU time.
- **Moves while the cluster is behind** changed nothing in four seeds of the zone's loss. Only unit tests show them. They are for the drain that did not end in the large run.
- **A slow combiner** is avoided by a hedge. With 500 ms of scheduling delay and no finding by the coordinator, flushes reach merge within 0.4 s. The hedged call is empty: two combiners with the same flush would conflict, and one would repeat its whole group.

On real processes, one of three workers was stopped for 110 of each 150 ms at 10,000 spans/s. Its four tasks had delegates within about 6 s, windows settled within 12.6, and the check found no violation. That was one run, without a control.

## What failed

| Attempt | Result |
|---|---|
| Second partitions go to the workers with the lowest measured load | 40.5, 85, 65 and 72 in the zone's loss. Those were the workers that were no combiners, so probably one worker was left with a whole zone's collectors. Equal targets are now ranked by speed, which has a unit test only |
| A slow worker with two partitions gives one to a healthy worker | With moves at the first lag, 100 and 73.5 instead of 63 and 60.5, in the earlier form. Each move caused the next |
| A move after 10 s or 60 s of lag | 65, 72, 59.5, 77.5 and 70.5, 66.5, 53, 104, against 52.5, 55, 53, 73.5 with 120 s. **The 120 s are fitted to these seeds,** and to the simulator's cost of loading |
| A worker with two partitions delegates one store | 105 and 126.5 instead of 75 and 109, in the earlier form |
| A delegate returns a task that stalls for 20 s | Not run: a longer task would move forever. Delegates have the owners' timeout, which doubles |

Not built: priority for decide within a worker, because Go has none and a slow worker now runs little else; the delay in the kernel's run queue, so a competing process is still hardly seen.

## What remains

- A slow worker's decide can be bound by one core, and then stays 20 to 50 s behind until it moves.
- Compaction, joins and audits stay with a slow owner.
- The pipeline view reports a delegated step's delay under the owner.
- The last streams in reduce were on collectors, and were not examined.

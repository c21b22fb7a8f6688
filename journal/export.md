# Exports read the stored objects

**Problem.** Forwarding and remote write must survive failover and long outages without delaying the pipeline, while
compaction and retention replace the objects that they read.

**Source of the data.** A separate queue would write each kept span to two more files. Consuming reduce's outputs would
make a slow destination hold back the release of cuts. So a cursor points into the blocks and results themselves.

**Retention wins.** Leaving unsent objects alone added 52,000 catalog entries per day of outage and broke the retention
promise. Now unsent blocks merge with each other, and the result takes the highest sequence of its inputs. A span's sequence
never falls, so a race with the cursor can repeat spans but not skip them, and needs no fence. Compaction counts what it deletes
unsent in the same transaction. A simulated 8-hour outage left 130 blocks and 41 results objects in 3 partitions, and all
1,449 spans then arrived once.

**Cursors hold an item's hash.** An unsealed window gains groups, which shifts an item count. The group key itself would put
attribute values of any size into etcd. Storing each settled window as an object would make retries identical, for two more
file writes per partition and window. A hash of the last sent key is enough, because groups never leave a window. If no item
has that hash, the unit was replaced and is sent from its start.

**No wait for a final trace status.** Delaying a block until the hold behind it drains would add 40 s to every trace, and a
trace that is still running would be `pending` all the same. Only `complete` can mislead, so a trace that is not kept never has it.

**One window at a time.** Prometheus accepts a repeated sample only if it is the newest of its series. A partition could
ensure that alone, but a new rule version moves a series to another partition. A fast partition could also get an hour ahead
of a slow one while catching up. So no partition starts a window before all have committed the previous one.

**Stale markers have no state.** They are the groups of the previous rule window that the current one lacks, found by a merge
join. At a version change, the new version's series are read from all partitions, so a series that continues gets no marker.

**Rejections.** Dropping a request on status 400, as the protocols say, loses 2,000 samples for one bad label, and everything
for a wrong URL. Retrying it lets one team's label stop all teams. Halving the request isolates the item, and an empty request
followed by a second attempt tells bad data from bad configuration. A sample that is only too old is valid, so it is retried.

**Bounded isolation.** Halving has no bound if a receiver rejects a whole rule, as Mimir does at a series limit: 20,007 groups
took 80,041 sequential requests, and every other rule waited. A rejected request is now split between rules first. Within a rule,
isolation stops after 16 rejected groups per partition and window. The rule's other requests are sent once each, so the same test
takes under 150. Skipping the rest of the rule would be cheaper, but Mimir stores the valid series of a rejected request. Prometheus
does not, so a rule with more than 16 invalid groups loses valid ones there; status counts them and names the rule. The limit is on
groups, not requests, so that halving for status 413 stays unlimited. The lag used to be fixed when a window's attempt began, so it
read 0 throughout. It now grows with the worker's uptime.

**Failures found.**

- Removing the wait for other partitions failed none of 6 seeds, because a collision needs a version change at the right moment.
  The simulation now checks the order of arrival itself.

**Cost.** On a shared 2-core machine, forwarding took 16 µs per span at 5,000 spans/s, a quarter of it to grow request buffers.
With pooled buffers it took 11 µs at 20,000 spans/s: 5 for gzip, and 2.4 to assemble each trace for its status.

**A stall in the receiver.** Remote write has no warnings, so a stalled cluster looked like one without errors. Partition 0 now sends the end of
each settled window. A series without labels was rejected on paper: of two clusters with one receiver, the slower one's samples would be out of order.

**The count of missing collectors is in the cursors.** Partition 0 first took it from its own snapshot. If it lagged or retried until the
collectors had returned, it wrote 0 for a window that had been sent incomplete. A gauge per partition, sent before the rows, would add a series
per partition and rely on the receiver keeping the first of two values. Sending the gauge before any partition starts would add a wait to every
window. Now a partition that finds a window incomplete and unrecorded commits the count and reads a new snapshot. Complete windows cost nothing.

**Large rules have their own cursors.** A window's rules were sent together, so 10M groups, or 5,000 requests, held back every other series.
All options but the last were rejected on paper.

| Option | Result |
|---|---|
| Send large rules last | The next window still waits for them. |
| A cursor per rule | Records and commits per window grow with rules times partitions. |
| A second cursor for the windows that merge has spilled | A small window overtakes the rule's large one, also from another partition after a version change. An unsealed window can spill between the two reads. |
| The main cursor records the rule names that it defers, and defers a name while any partition has it unsent | Chosen. The wait for all partitions already makes those records visible. Without large rules, the second cursor is never rewritten. |

The main exports stop 50 minutes ahead of an unsent sealed sample, because Prometheus would soon refuse it. So a rule that the receiver
never keeps up with still delays all in the end, as does a single window that takes that long. Deferred partial samples are skipped and counted at
that distance instead: they must not stop sealed ones. All large rules share the second cursor, so they delay each other.

The simulation required ascending times over all rules, and still does without large rules. With them, times must ascend within each rule and
among the overtaken samples. It failed with each of three deliberate defects: no deferral, deferral by a partition's own records only, and no limit on the lead.

# Steps of most clocks

The cluster time followed the majority of the nodes' clocks at once. In the simulation at release 0.1.0, three seconds with clocks a day
ahead delayed the next rule change by a day. Three minutes, in either direction, rejected correct spans.

| Option | Result |
|---|---|
| Lower `FixedBefore` when the clocks return | Rejected on paper. A collector may already have evaluated a window, so it needs a revocation protocol. It also does nothing for the floor. |
| Follow a step only after it has lasted for some time | Rejected on paper. A lasting fault still closes a day of windows, and every restart delays the results by that time. |
| Trust only the monotonic clock | Rejected on paper. Downtime, a suspended machine and a real correction would never be followed. |
| Let the clients' spans vote | Chosen. They are the only evidence that is independent of the nodes' time source, and theirs are the windows at stake. |

Only irreversible decisions need the vote. Admission accepts both times meanwhile, so a real step loses no span: it is deferred
until its window is fixed. After downtime the cluster time follows at once, or an idle cluster would report a stall until its
first span. That vote takes 5 s, which the hold conceals.

A wrong guess: at first, any span that was 10 minutes past the old time supported a forward step, so that queued spans would
confirm a long downtime. After 15 minutes of downtime and a start with clocks a day ahead, correct spans then confirmed the wrong time, and the
next rule change was a day late. Only spans near the new time support it now. Old queued spans wait for current ones to be counted.

Admitting both times lets a span reach a window that stays open for a day, and decide's log expires in order.

| Option | Result |
|---|---|
| Refuse spans with the new time until the vote ends | Rejected on paper. SDKs retry for seconds, so each resumed laptop would lose spans. |
| Keep the blocking log objects, and replay only their identities | Rejected on paper. A backup converts all log objects, and would revive their stale trace states. |
| Write such identities to an object of their own | Chosen. Without wrong clocks it costs one comparison per span. |

If nodes and clients share a wrong time for longer than the vote, nothing can tell it from the right one. Reopening sealed
windows in place would have to rewind every cursor, cache and export. A restore already cuts results at a boundary, so the
recovery is a backup and `restore --discard-from`.

Another wrong guess: a jump counted as downtime only in a coordinator's first tick. Workers that start first are no majority of the clocks, so
the jump came later and needed a vote of 10 minutes, during which every span was stored raw. A jump now counts as downtime until most clocks
have agreed once, and the first nodes propose it. After 6 minutes of downtime, a client that was 4 minutes slow also voted against it,
because it was nearer to the old time. A span within half the lateness now supports downtime. So clocks that are less than that far ahead
at a restart are confirmed, and the floor then [stays back by their error](bug-confirmed-clocks-shorten-lateness.md).

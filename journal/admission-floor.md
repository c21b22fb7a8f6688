# The admission floor during refusals

After 13 minutes of status 503, 500 of 2,600 spans that had been offered on time got a final 400, and three windows sealed
as empty. The floor ignored downtime, but a cluster that refuses spans is up. In the simulation, with clients that each retry
at one collector through three minutes of refusals, release 0.1.0 admitted 1 of 54 spans when all collectors were down, and 36 of 54 when one disk was full.

| Option | Result |
|---|---|
| Stop the floor while the coordinator has a refusal reason | Rejected on paper. It misses a full backlog, a full collector and stopped collectors. |
| Stop it while any collector refuses | Rejected on paper. One full disk would stop sealing although its clients have moved, which the single-fault test forbids. |
| Stop it while no collector accepts | Chosen, but not sufficient: an idle collector counts as accepting while the one that has the clients refuses. |
| A refusing collector reads the end times, and each refusal restarts that window's lateness | Chosen. Spans that move to another collector are fresh when refused, and delay nothing. Only a client that keeps retrying delays sealing. |

Both change only the uptimes of the boundary crossings that the coordinator's record already had. So a refusal outlives the
collector that reported it, which matters because an operator often ends a refusal with a restart.

Open windows cost decide 17 bytes per span, or 2 GB per minute at 2M spans/s. One stuck client must not exhaust that memory, so
refusals stop counting at a number of open spans and windows. The first version exceeded its bound by one lateness, because a
crossing that has been delayed stays delayed. The unit test showed that, and the constants now include it.

A second wrong guess: retention measured age against the floor. A full cluster would have stopped its floor, and so would never
have expired the data that filled it. Expiry now has its own floor, which ignores refusals.

A third: the floor also stopped while no collector ran. `TestShutdownClosesFinalizedStream` then failed, because acknowledged
spans must seal after the last collector has stopped. The floor now passes the windows that had begun by then, and stops at the
next. So if all collectors are down for longer than the lateness, the spans of that last window which clients still hold are rejected.

## One list of interruptions

Release 0.2.0 had five fields for refusals, each added for one symptom, and the cases between them were wrong. Refusals for the
memory budget reached none: after 53 s of them, with a lateness of 20 s, 1,224 spans were rejected. One collector's warning ended
with its refusal, 38 s before the retries were merged. A past outage read as zero errors with no warning. One list replaced the fields.

| Question | Option | Result |
|---|---|---|
| Which window does an unread request hold? | The current one | Rejected on paper. The budget fills when clients send a backlog, whose spans are old. |
| | All, for a lateness | Rejected on paper. One request would double decide's memory, during an overload. |
| | All, for a minute | Chosen. A client that retries within that time is accepted or renews it. |
| Where is a sealed outage stored? | In each window's row | Rejected on paper. A query of 30 days would read 43,200 more rows. |
| | In one bounded key, by the sealing commit | Chosen. Queries already read the rejections that way. |
| Is time without ticks an outage? | Always | Rejected once the warning became permanent: collectors accept spans while etcd is down. |
| | Unless a collector was ready throughout | Rejected on paper. A collector whose network is down sees no failing request. |
| | Unless one acknowledged a request every 10 s | An idle cluster kept a false warning for good, which an older simulation test caught. |
| | Or was ready for one, and reached its peer | Chosen. |

The bound on the floor's delay counted windows with spans, so it was 70 minutes, or unlimited if the accepting collectors were idle.
Prometheus refuses samples after 60. It is now 45 minutes of time.

Still open: a collector that is cut off from the coordinator looks dead, and a dead collector must not stop sealing. In the simulation, a
client that retried only there for 3 minutes had 34 spans rejected. They are stored raw, and their windows have a warning.

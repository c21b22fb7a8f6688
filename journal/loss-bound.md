# The end of a loss

In 0.2.0 a loss ended `--max-clock-skew` after the cluster time at which it was recorded. That sealed wrong windows in two ways.
Two collectors that were cut off together and then removed kept their stream, and acknowledged for good: a collector extrapolated
the cluster time from its uptime. And after a recovery from an old log, the cluster time is the log's until most nodes answer, so
the loss ended long before the recovery.

| Option | Result |
|---|---|
| The removed node notices and stops | Not enough: the partition may never end. Kept, because it saves the clients' spans. |
| A lease on the collector's uptime | Rejected on paper. It limits when a span is acknowledged, and a loss needs its window. A suspended machine breaks it. |
| Keep the loss open until the removed node confirms | Rejected on paper. A destroyed node never does. |
| Admit only windows within a fixed distance of the latest poll's time | Chosen. It needs no clock of the collector. |

The distance is a trade-off. It is how long ingest survives without a coordinator, and also how far each loss of a stream extends
into the future. It is `--max-clock-skew` plus the 10 minutes that a fast collector clock could already add, so 20 minutes by default.
0.2.0 left those 10 minutes out of the loss. Two simulation tests expected a sealed window within them, and now wait for as much longer.

The latest poll does not have the highest time if the clocks have stepped back. Keeping the maximum for good would let one jump by a year
extend every later loss by a year. The coordinator keeps it only until all streams have answered and decide has counted their spans.

After a recovery, a bare majority's clocks are not enough: one slow clock among them lowers the time that a majority has reached.
The loss stays open until the nodes that have not answered cannot move that time by a minute. A jump of most clocks that began and
ended within the forgotten time leaves no evidence, and is not covered.

The removal writes the loss itself, although `discard` deletes the stream. Otherwise a new node with the removed ID could close the stream
from its empty disk first, and nothing would be recorded.

The same recovery could also stop sealing for good. A wrong guess was that a worker had stayed down. The simulation showed that `discard`
had deleted the acceptance before the collectors started: their old incarnations were still current, so it did not wait for their
streams, which then turned out to be lost. It now waits for every stream from before the recovery, and the coordinator closes each one.

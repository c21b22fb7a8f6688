# Windows that may lack over 1% of their spans

**Met, in the simulator:** with two of six collectors killed, every settled window either had all spans that were sent or was withheld, in 18 runs. Later windows continued if the clients moved.
**Not measured:** the estimate's error with real traffic.

## The problem

Windows [settled without a missing stream](bug-settling-without-collectors.md), with only a warning, which alert rules ignore. With two of six collectors down, a rate could fall by a third.

## The decision

When streams become missing, the coordinator records their share of the span counts in the recorded cuts, from 10 s before their last evaluated cut. That time ends once all streams
together have 99% of the earlier rate for 10 s, not counting the first 20 s, in which retries inflate it. A window is withheld if these shares, weighted by their overlap, exceed 1%.
PromQL then treats it like a window of an outage, and [removes the steps that depend on it](withheld-steps.md).

| Option | Why not |
|---|---|
| Withhold every window while a stream is missing | Two of 600 collectors would stop all alerts for a gap of 0.3% |
| Compare each window with the earlier rate | Any later decline of the traffic would count as missing |
| Compare the streams' bytes, which every cut has already | Built first. The bytes per span fall when fewer streams carry the same traffic, so moved clients never restored 99% of the earlier rate: in 3 of 36 simulated schedules, in every one in which they share records, and on real processes with 3 of 5 collectors killed. Polls now report each stream's acknowledged spans |
| The rate of the stream's owner | A missing standby stream holds nothing, and is twice as likely as a missing active one |

## Limits

- If the clients neither move nor retry elsewhere, or the traffic falls during the failure, all windows are withheld until the stream returns. After 5 minutes, current queries fail, as in an outage.
- A fluctuation above the share can end the estimate early, as [a second fault](bug-withholding-ends-early.md) once did. A stream that became active within a second of its failure is in no cut, and counts as empty.

With span counts, `TestLowWindowsAreWithheld` passes 60 of 60 seeds in each of its three cases. At first 9 of 120 still failed: its clients sent 192 spans in the baseline,
and two more from the fault's setup made the traffic fall by 1.03%. They now send 8 spans per request. The former code fails that test too.

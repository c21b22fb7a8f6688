# A second fault ended the withholding of low windows

**Found by** an independent tester (a model), in the simulator.

**Symptom.** Two of six collectors were cut off, and kept acknowledging their clients' spans. After any of the events below, windows settled with 67% to 80% of their acknowledged spans
and were not [withheld](withheld-windows.md), for as long as the pair stayed missing. They had the warning, which alert rules ignore.

| Event | Cause | Fix |
|---|---|---|
| All workers restart | Coordinator uptime omits their downtime, so the bytes of that time inflate the rate | The measurement restarts with each term |
| Another pair is cut off for 40 s | Its backlog enters one cut, and counts as a gain | It also restarts when late streams add over 0.5% of a measurement's bytes |
| An earlier missing pair returns | The second baseline was measured without that pair | A new shortfall takes the highest baseline of those that have not ended |
| All collectors were cut off for 4 minutes first | The baseline included the outage, in which no position advanced | It ends at the last cut whose answers were prompt, which is never thinned |

Requiring the rate in two consecutive intervals would also ignore a jump. It was not built, because it would lengthen every withholding by at least 10 s.

PromQL also used a rule window that lacked over 1% unless withheld windows covered a fifth of it: the rate of a 10-minute rule was 5% low. It now applies the test of remote write to the whole window.

**Not fixed.** A burst of the clients' own retries still counts as a gain.

**Fixed later.** `increase`, the `_over_time` functions and past steps of a chart read withheld windows. [Those steps are now removed](withheld-steps.md).

**Tests.** `TestLowWindowsStayWithheldAfterSecondFault` and `TestRateOmitsLongWindowThatLacksOverOnePercent`.

# Outages had the wrong times

**Found by** an independent tester (a model) who checked clients' histories, with the scripts `rate_omits_uninterrupted_window`,
`false_outage_after_restart` and `gradual_start_hides_outage`.

| Symptom | Cause | Fix |
|---|---|---|
| An outage of the last 7 s of a window made `rate` omit the window's 200 errors. | Queries widened outages to whole windows before they measured the fifth. | Only warnings are aligned. The fifth is measured on the union of the exact times. |
| A restart after a lost quorum recorded 80 s with acknowledgments as an outage. | A time without ticks is an outage unless a collector refutes it, and that evidence was in memory. | A collector saves the times in which it was ready but not polled. The coordinator subtracts them from every unsealed outage, whenever the collector answers. |
| 35 s of downtime were never recorded if most collectors started later. | Without a majority of clocks, the cluster time continues from the stop. | Outages use the earliest answering clock meanwhile. Closing windows still needs the majority. |
| An outage began up to two polls late (a lead). | An unanswered poll counted as its previous answer. | It begins at the last answer. |

Rejected on paper: correcting an outage's end when the majority returns, because its windows may have sealed by then; and counting spans as
evidence, because retries fill the windows of a real outage.

**Cost.** While no poll arrives, each collector writes and syncs a small file every 2 s. If every collector's disk is replaced during that time,
the evidence is gone, and the whole time has the warning.

**Tests.** `TestWindowIsInterruptedOnlyByAFifthOfOutages`, `TestRestartWithoutQuorumRecordsOnlyItsOwnOutage`, `TestGradualStartRecordsTheOutage`,
`TestOutageBeginsAtTheLastAnswerAndOmitsReadyTimes`.

# One slow clock erased a disputed outage

- **Found by** an independent tester (a model) of [the correction of sealed outages](bug-restart-with-wrong-clocks.md), with `slow_clock_erases_disputed_outage` and a build that can offset a node's clock.
- **Symptom:** a client's backlog disputed 100 s of downtime, one of three clocks was 15 minutes behind, and the coordinator crashed. Up to all 9 windows of the downtime lost their `outage` warning for good.
- **Cause:** until most nodes answer a new coordinator, the earliest clock proposes the time. If it proposed no step, the time returned to the confirmed one, which counted as a correction of the clocks.
- **Fix:** the coordinator stores the part of the step that most clocks have shown. A minority can propose more, but not less, and outages are not dated before it. A step that only a minority has proposed is still withdrawn at once.
- **Cost:** if wrong clocks are corrected while the cluster is stopped, the correction takes effect only once most nodes run again.
- **Test:** `TestOneSlowClockErasesNoDisputedOutage`.

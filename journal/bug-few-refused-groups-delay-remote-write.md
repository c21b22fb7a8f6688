# Fewer than 16 refused groups delayed all of remote write

**Found by** `TestRefusedGroupsCostNoOtherSample`, after an unrelated change had shifted the simulation's random numbers.

**Symptom.** The destination took 0.3 s per request and refused 40 groups of one rule. The other rules fell 5 minutes behind.

**Cause.** A rule got [its own lane](bug-export-skips-valid-samples.md) only at 16 refused groups in one partition and window. With this
rule version's hash, each of the three partitions had fewer, and isolating them took a minute per window.

**Fix.** The rule also gets its lane once the isolation has lasted for one window.

**Cost.** The end time gauges do not cover such a rule, as with 16 groups.

**Tests.** That one, and `TestRuleIsDeferredOnceIsolationHasLastedOneWindow`.

# Searches reported a stall in a cluster without rules

**Found by** a slow run of `.ci/run`, in which `TestTempoAPIAndRulePreview` reached its tag lists about a minute after the start, and got a warning. No release has the bug.

**Cause.** [An earlier fix](bug-tempo-api-hides-stall.md) gave searches the warning of stalled results, and marked recent traces as pending. No window with spans settles before the first rule set.

**Fix.** While storing is on time, that warning applies only if ingest is interrupted or decide is overdue too. It has no cost.

**Test.** `TestTempoAPIReportsNoStallWithoutRuleSet`.

# The Tempo API hid a stall

**Found by** an independent tester (a model) who checked clients' histories: `tempo_api_hides_stall`.

**Symptom.** With the collectors cut off from the workers, a lookup returned 2 of 22 acknowledged spans as a whole trace, and a search 0 of 10 traces, without a warning.

**Cause.** A trace's status holds as of a time, which the native API returns. Tempo's schema has no such field, and its handlers never checked that time's age.

**Fix.** A lookup whose `as_of` is over 30 s old has a warning, as do searches and tag lists while storing is overdue or results are stalled. Grafana shows no headers. So traces
that were active within the trace memory are also marked partial or pending, and an empty search of an overdue range fails with 503.

**Cost.** One more read of the live records for each search or tag list.

**Test.** `TestTempoAPIReportsAStall`.

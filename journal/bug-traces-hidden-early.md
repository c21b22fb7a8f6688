# Lookups hid stored traces before their retention ended

- **Found by:** an independent tester (a model) of the connectors, and another of the core.
- **Symptom:** After downtime, a trace with a late error got 404 at 115 s of 300. Without a fault, the last span of a long trace got 404 after 7/8 of the retention.
- **Cause:** Queries measured age by the expiry floor, but deletion by the retention clock. `hidesTrace` judged a trace's length against the moving cutoff.
- **Fix:** Queries use the retention clock, and measure the length from the trace's first span.
- **Cost:** None.
- **Test:** `TestDowntimeHidesNoIncompleteTrace`, `TestLongTraceIsVisibleUntilItsLastBlockExpires`.

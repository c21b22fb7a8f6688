# A dispute of downtime hid the stall of a search

- **Found by** a developer (a model), from a lead of an independent tester (a model), with `dispute_hides_search_stall`.
- **Symptom:** while clients delivered their queues after downtime, a search omitted the traces that had been acknowledged just before it. For about a hold, it was empty with status 200, at times without a warning.
- **Cause:** during a dispute, store's time is moved forward by the step, because it is compared with the clocks' time. That also moved a time from before the downtime.
- **Fix:** only a time after the step's start is moved.
- **Cost:** after a quick restart with clocks that are ahead, empty searches get status 503 for about a hold.
- **Test:** `TestSearchInDisputeWarnsOfUnstoredSpans`.

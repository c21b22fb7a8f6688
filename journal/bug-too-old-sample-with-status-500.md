# A sample beyond the out-of-order window stopped remote write

- **Found by:** an independent tester (a model) of the export fixes.
- **Symptom:** With `out_of_order_time_window`, one old sample was retried forever, and no later sample arrived.
- **Cause:** Prometheus 2.42 answers `too old sample` with status 500, which was always retried.
- **Fix:** Exactly that response counts as too old.
- **Cost:** None.
- **Test:** `TestResponsesOfRemoteWriteReceiversAreClassified`.

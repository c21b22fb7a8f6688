# A sample beyond the out-of-order window stopped remote write

- **Found by:** an independent tester (a model) of the export fixes.
- **Symptom:** With `out_of_order_time_window`, one old sample was retried forever, and no later sample arrived.
- **Cause:** Prometheus 2.42 answers `too old sample` with status 500, which was always retried.
- **Fix:** Exactly that response counts as a rejection of single series, with status 400 too.
- **Failed attempt:** Skipping the window. A tester showed that this loses the valid samples of all rules if only one series is refused.
- **Cost:** A window that is wholly too old takes about four requests per sample, so a rule with many groups may not catch up.
- **Test:** `TestResponsesOfRemoteWriteReceiversAreClassified`.

# Any change of settings restored a hold that was being shortened

- **Found by** an independent tester (a model), who changed settings three times while a stream was missing and workers were paused.
- **Symptom:** Status still named a hold of 1 minute 170 s after it had been set to 30 s. In the simulator, a change of the ratio every 4 minutes kept a hold of 5 minutes for good.
- **Cause:** Until a change's announced time, new cuts got the longest hold of any unstored cut, instead of the hold of the previous cut.
- **Fix:** In that time the hold only stops shortening.
- **Test:** `TestLaterChangeDoesNotLengthenAShorteningHold`.

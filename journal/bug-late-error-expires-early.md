# A late error expired before its retention

- **Found by** a review (a model) of [the fix for single spans](bug-complete-becomes-incomplete.md). Every kept trace with a late span had it, archived or not.
- **Symptom:** With a retention of 10 minutes, an error that arrived 70 s after its trace's folded root got 404 after 556 s. With the default, up to 42 hours were missing.
- **Cause:** So that a trace expires whole, `hidesTrace` hid its remaining spans once the *first* had reached the retention, unless they were an eighth of the retention newer.
- **Fix:** A trace is hidden only once its last span has reached the retention. Its last cut dates spans that were delivered late or rejected.
  Blocks and archive rows are deleted an hour later, or an eighth of the retention if that is less, so a shorter trace still expires whole.
- **Cost:** Kept traces take 0.3% more disk at 14 days, and at most 12.5% up to 8 hours. A trace that lasted 1 to 42 hours is now `incomplete` with its unexpired spans where it got 404.
  Keeping it whole too would need every block for 42 more hours, which is 12.5% of the disk, and breaks the bound on late expiry.
- **Tests:** `TestLateErrorStaysForItsOwnRetention`, `TestTraceIsHiddenOnlyAfterItsLastSpanReachesRetention`.

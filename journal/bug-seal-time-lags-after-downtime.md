# Results that seal late after downtime can expire early (open)

- **Found by:** a report that a window stayed for 94 s of a retention of 120 s, after 40 s of downtime. A unit test confirms the mechanism.
- **Cause:** `RecordSeal` reads the retention clock, which lacks the downtime and adds it one to two retentions later.
  The age since the seal then jumps by up to the downtime. The age since the window's end is not overstated.
- **Fix:** none was attempted, for lack of time.
- **Test:** `TestResultsSealedAfterDowntimeGetWholeRetention`, expected to fail.

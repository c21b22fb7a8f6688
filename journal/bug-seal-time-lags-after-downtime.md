# Results that seal late after downtime can expire early

- **Found by:** a report that a window stayed for 94 s of a retention of 120 s, after 40 s of downtime. A unit test confirms the mechanism.
- **Cause:** `RecordSeal` read the retention clock, which lacks the downtime and adds it one to two retentions later.
  The age since the seal then jumps by up to the downtime. The age since the window's end is not overstated.
- **Fix:** `findSealTime` includes the downtime that the retention clock has yet to add.
- **Cost:** such results stay until that clock reaches their seal time plus the retention, like the windows that end after the downtime. So can older rows that are compacted with them.
- **Test:** `TestResultsSealedAfterDowntimeGetWholeRetention`.

# A span that is sent again as an error counts twice (open)

- **Found by** an independent reader (a model) of the changelog. A retry sends the same bytes, so the trigger is a client or proxy that changes the status between two sends.
- **Cause:** the error status is part of a span's identity.
- **Failed attempt:** Decide deduplicated by the span's hash alone. The span then counted once, but the acknowledged error was a duplicate, which is neither stored nor counted
  (`TestErrorIsNoDuplicateOfHealthySpan` failed). That is lost data.
- **Why the error cannot replace a folded copy:** Take `min_over_time` over spans without an error, and two histories with the values {1, 5, 9} and {1, 7, 9}.
  After folding, their residuals are equal. If the span of value 1 returns as an error, the right results are 5 and 7. No function of the residual gives both.
  A fix must therefore keep every span raw until its window closes, which gives up reduction at ingest.
- **Why storing the error without counting it is no fix:** The span would count once, but `{ status = error } | count_over_time()` would seal as 0 despite an acknowledged error.
  The rules on `status != error` have counted the first copy for good, and those on `status = error` must count the second. The only input that gives both results has two spans.
- **Test:** `TestSpanResentAsErrorCountsOnce`, expected to fail.

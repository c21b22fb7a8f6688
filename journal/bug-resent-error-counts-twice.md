# A span that is sent again as an error counts twice (open)

- **Found by** an independent reader (a model) of the changelog. A retry sends the same bytes, so the trigger is a client or proxy that changes the status between two sends.
- **Cause:** the error status is part of a span's identity. Before that, the error was dropped as a duplicate, and its trace was not stored in full.
- **Why it stays** (reasoned; no fix was built): the first copy may already be in a residual, from which a minimum, maximum or distinct count cannot be subtracted.
  Dropping the second breaks the promises that every acknowledged span is stored or counted, and that error counts are exact. Evaluating only after a window has closed
  would delay every result by the lateness.
- **Test:** `TestSpanResentAsErrorCountsOnce`, expected to fail.

# A wrong time that nodes and clients share closes future windows (open)

- **Found by** the developers' work on [clock steps](clock-steps.md). After the clocks are corrected, current spans are rejected until real time reaches the closed windows.
- **Cause:** the clients' spans confirm the step, and the admission floor never falls.
- **Why it stays** (reasoned; no fix was built): every input is then identical to that of a correct step, so the windows must close. Admitting spans to them afterwards
  would change sealed results. The recovery is a backup and `restore --discard-from`.
- **Test:** `TestCorrectSpanCountsAfterSharedWrongTime`, expected to fail.

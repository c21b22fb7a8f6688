# The documented test for a forwarded `pending` ignored the hold

**Found by** an independent tester (a model) of the clients and connectors, with `long_hold_delays_final_status.py`. With
`--hold=2m`, the final status followed after 101 s.

**Cause.** A trace is pending while a later span is held. The documented minute assumed the default hold.

**Fix.** Only the manual changed: the time is the hold plus 30 s. The behavior is the same, and the script, which checks one
minute, is expected to fail.

**Test.** None for a longer hold. `TestForwardedStatusCoversEarlierBlocks` shows the order of the statuses.

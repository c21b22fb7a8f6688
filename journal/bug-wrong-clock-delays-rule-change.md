# One node's wrong clock delays a rule change by up to a minute (open)

- **Found by:** `go test ./test/faults -schedule seeded -interfaces`, seed 111, once.
- **Symptom:** a node whose clock was 15 minutes ahead made an immediate change active 60 s later. The next change of the rule replaced it
  while it was pending, as documented, so the `rule_change` check found no set with the acknowledged time.
- **Cause:** probably `ReadCurrentTime`. While the coordinator has `AwaitsClocks`, it trusts the local clock for up to `MinStepSeconds`.
  That state was not confirmed from the run's logs.
- **Fix, in part:** a local clock beyond that bound is replaced by the earliest polled clock, and no longer by the bound.
- **Still open:** a clock that is less than a minute ahead delays the change by its offset. No fix of that was attempted.
- **Cost:** if a slow clock hides downtime until most nodes have started, a change or a restore's gap is dated up to a minute earlier than before.
- **Test:** `TestWrongClockDoesNotDelayChange` and `TestCurrentTimeIgnoresLargeClockOffset`. `TestCurrentTimeIgnoresSmallClockOffset` is expected to fail.

# One node's wrong clock delays a rule change by a minute (open)

- **Found by:** `go test ./test/faults -schedule seeded -interfaces`, seed 111, once.
- **Symptom:** a node whose clock was 15 minutes ahead made an immediate change active 60 s later. The next change of the rule replaced it
  while it was pending, as documented, so the `rule_change` check found no set with the acknowledged time.
- **Cause:** probably `ReadCurrentTime`. While the coordinator has `AwaitsClocks`, it trusts the local clock for up to `MinStepSeconds`.
  That state was not confirmed from the run's logs.
- **Fix:** none was attempted, for lack of time. The check is unchanged.
- **Test:** `TestWrongClockDoesNotDelayChange`, expected to fail.

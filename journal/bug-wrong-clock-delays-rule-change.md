# One node's wrong clock delayed a rule change by up to a minute

- **Found by:** `go test ./test/faults -schedule seeded -interfaces`, seed 111, once.
- **Symptom:** a node whose clock was 15 minutes ahead made an immediate change active 60 s later. The next change of the rule replaced it
  while it was pending, as documented, so the `rule_change` check found no set with the acknowledged time.
- **Cause:** probably `ReadCurrentTime`. Until most nodes had answered a new coordinator, and during a dispute of downtime, it trusted the local clock for up to `MinStepSeconds`.
  That state was not confirmed from the run's logs.
- **Fix:** the coordinator stores the median of the polled clocks, without those that are a step ahead. The local clock only tells the age of that record, within the bounds of the monotonic clock.
- **Cost:** if most of the running nodes' clocks are slow, they hide downtime until others start, and a change or a restore's gap is dated up to a minute earlier than before.
- **Still open**, while most nodes are down and at least half of the running ones are ahead. No fix is possible: 20 s of downtime with the clock offsets 0 and 30 s give the same input as 50 s
  with -30 s and 0. Any time is wrong in one of them, and the later one is safe. A refusal would prevent the suspension of a rule that keeps the other nodes from running.
- **Tests:** `TestOneWrongClockMovesNoChangeAfterDowntime`, `TestCurrentTimeIgnoresSmallClockOffset`, `TestCurrentTimeIgnoresLargeClockOffset` and `TestWrongClockDoesNotDelayChange`.
  `TestFastClockOfTwoMovesNoChangeAfterDowntime` is expected to fail.

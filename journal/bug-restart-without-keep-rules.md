# A restarted collector acknowledged spans without its keep rules

- **Found by** an independent tester (a model) of the core, by reading. `restart_without_keep_rules` reproduced it with a link of 100 kB/s to the meta node.
- **Symptom:** if its first read of the rule sets failed, a collector accepted spans anyway. It stored them singly, as `rules_unavailable`, but the spans of their traces at other collectors were folded
  although a keep rule matched. Those traces were marked incomplete.
- **Cause:** `prepareIngest` loaded the rules before it registered a stream, but did not stop at a failed load.
- **Fix:** a collector registers no stream until its first load has succeeded. A later failure leaves the previous keep rules in effect, as before.
- **Cost:** a collector that starts and cannot read or decode a scheduled set refuses spans with a retryable error, instead of storing them all raw. Status shows the cause.
- **Test:** `TestRestartedCollectorAcknowledgesNoSpanWithoutKeepRules`.

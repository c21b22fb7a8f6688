# An upgrade left results stalled if most requests were late

- **Found by** an independent tester (a model) of [the fix for delayed clients](bug-delayed-client-disputes-downtime.md), with `upgrade_keeps_delayed_clients_stalled`.
- **Symptom:** with most requests 45 s late and a lateness of 60 s, empty PromQL results got status 503 without end after an upgrade from 0.3.0.
  It took a few current requests and an upgrade of over a minute, or a dispute that had begun in 0.3.0.
- **Cause:** 0.3.0 stores no delays. The age of the newest window stood in for their median, but is only a lower bound, and was never revised.
- **Fix:** while no delay has been counted, the estimate also rises with the age of the step, up to the lateness. So any delay within the lateness wins the vote within about that time.
- **Rejected:** the windows' counts. They count spans instead of requests, and in an old dispute they only repeat the disputed requests.
  Assuming the largest delay at once would take the margin from every client that delivers its queue after an upgrade.
- **Cost:** such an upgrade still stalls results for up to a lateness. If most clocks are ahead by less than the lateness in that one restart, they win too, and shorten the lateness by their error.
  They already did after a downtime of twice the lateness, or if the error was below half of it.
- **Open:** an independent tester (a model) showed that cost on real processes: requests that were 20 s late got status 400 under clocks 50 s ahead. They are identical to those of late clients
  under right clocks, [as after any downtime](bug-delayed-client-disputes-downtime.md), and that stall needs no fault, so the fix stays.
- **Tests:** `TestDisputeWithoutCountedDelaysEndsWithinTheLateness`. `TestUpgradeConfirmsNoWrongClocks` is expected to fail.

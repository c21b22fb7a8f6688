# An upgrade left results stalled if most requests were late

- **Found by** an independent tester (a model) of [the fix for delayed clients](bug-delayed-client-disputes-downtime.md), with `upgrade_keeps_delayed_clients_stalled`.
- **Symptom:** with most requests 45 s late and a lateness of 60 s, empty PromQL results got status 503 without end after an upgrade from 0.3.0.
  It took a few current requests and an upgrade of over a minute, or a dispute that had begun in 0.3.0.
- **Cause:** 0.3.0 stores no delays. The age of the newest window stood in for their median, but is only a lower bound, and was never revised.
- **Fix:** while no delay has been counted, the estimate also rises with the age of the step, up to the lateness. So any delay within the lateness wins the vote within about that time.
- **Rejected:** the windows' counts. They count spans instead of requests, and in an old dispute they only repeat the disputed requests.
  Assuming the largest delay at once would take the margin from every client that delivers its queue after an upgrade.
- **Cost:** such an upgrade still stalls results for up to a lateness. Clocks that are ahead by less than the lateness in that restart win too, which [rejected timely spans](bug-confirmed-clocks-shorten-lateness.md) at first.
- **Test:** `TestDisputeWithoutCountedDelaysEndsWithinTheLateness`.

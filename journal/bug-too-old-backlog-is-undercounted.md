# Remote write undercounted a backlog that was too old

- **Found by** an independent tester (a model) of [the previous fix](bug-too-old-series-discards-window.md), by reading. A mock with Mimir's wording reproduced it.
- **Symptom:** the receiver refused every sample of a backlog, and status and `spanfold_cluster_export_rejected_total` counted one per request of up to 2,000.
- **Cause:** Mimir names one refused sample, whatever their number. An exact count by halving takes two requests per group, so a backlog would never end.
- **Fix:** the request's first and last groups are sent again alone. If both are too old, the request counts whole, as do the window's next refused requests.
- **Cost:** up to two more requests per partition and window of such a backlog, or per request with single refused series. Those still count once per request, and the message says so.
  If only the two probed groups are too old, the count is too high.
- **Test:** `TestSamplesBeyondTheOutOfOrderWindowAreCounted`. No real Mimir or Thanos ran.

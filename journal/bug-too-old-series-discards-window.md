# One series refused as too old discarded other rules' samples

- **Found by** an independent tester (a model) of the clients and connectors, with `too_old_series_discards_window` and a mock receiver.
- **Symptom:** one series was refused in the words of Mimir or Thanos, and 4,107 of 17,999 valid samples never arrived.
- **Cause:** [the earlier fix](bug-too-old-sample-with-status-500.md) recognized only Prometheus's message for the out-of-order window. The others skipped the rest of the partition's window.
- **Fix:** these responses count as a partial success. By their source, both receivers store the request's other samples. Neither was run.
- **Cost:** a backlog that is wholly too old is sent in full. Status reports it as rejected, not expired, and [estimates the count](bug-too-old-backlog-is-undercounted.md).
- **Test:** `TestResponsesOfRemoteWriteReceiversAreClassified`.

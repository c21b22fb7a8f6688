# The windows of a backup's gap

## Problem

A new cluster opens the windows of the last `--lateness`, so that late spans are admitted. If it is created at once, those
are the windows that the backup omits as unsealed. The restore supplied rules, the empty audits balanced, and the windows
sealed where the old cluster had acknowledged 956, 968 and 381 spans. The gap record existed, but only traces read it.

## Options

| Option | Outcome |
|---|---|
| Write a `Loss` record for the gap | No reader changes. But traces would say `data_loss`, the metric of lost streams would fire for good, merge would seal an unbalanced audit, and clusters restored by 0.1.0 would stay wrong |
| Refuse a restore until the gap has closed | Ten minutes more of outage, and the windows before the new cluster's first would still be silently absent |
| Copy the residuals of open windows | Narrows the gap, but the spans after the backup are still missing, so no window becomes exact |
| Give the gap a range of windows, and let `HasLoss` cover it | Chosen. Results, PromQL and remote write already asked `HasLoss` with the rule's own interval |

## The range

It starts at the backup's `sealed_before`. The first guess for its end, the gap's existing end, was too early twice:

- That end was the creation of the new cluster. A standby may be created long before the old cluster stops, so it is now the start of the restore.
- The old cluster admitted spans up to `--max-clock-skew` ahead. A collector whose clock is ahead admits up to 10 minutes more. Always
  adding those would leave 20 minutes partial, so the manifest records its newest window instead, which shows such a collector.
  One whose clock stepped after the backup, and that also received spans beyond the skew, is not covered.

With default settings, the results of the first 10 to 11 minutes after a restore therefore stay partial, and its traces incomplete.

Three related faults: the gap was written after the transaction that lets windows seal; `inspect --dump` called every row of a
results object sealed; and the window list omitted the windows between the two clusters. A gap that ends at the restore must
also not be rewritten when the command is repeated.

## Updating a backup

An update deletes the objects that the cluster no longer lists, and checked only the cluster ID. A copy or a rollback of the data
directories has that ID, and would have replaced the only copy of newer data. Comparing revisions catches it only until the copy has
run long enough, so it remains just for manifests of 0.1.0. Each backup now commits a random ID after reading its snapshot,
and an update needs the previous one. A single latest ID would fail with two backup directories or an interrupted transfer.

## Fixtures of the release

The expected values are the release's own responses after it recovered the same crash, and some counts that are derived from the spans.
The first recording had three parts that depended on timing: which spans exceeded a cardinality budget, whether decide had forgotten
their traces, and a span meant to be out of window, which the collector admitted because it had not received the new floor yet.

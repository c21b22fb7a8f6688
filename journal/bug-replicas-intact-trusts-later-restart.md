# `--replicas-intact` trusted a node that restarted later

- **Found by** an independent tester (a model) of the operator's tools, with `replicas_intact_trusts_unnamed_node`.
- **Symptom:** three collectors crashed, and one lost its disk. The refused removal named only the partner that had restarted, so the operator passed `--replicas-intact`.
  The third then returned from a snapshot, and a window sealed with 580 of 680 spans.
- **Cause:** the removal's record trusted every replica and every later restart.
- **Fix:** the flag covers only processes that registered before the removal. For a later one, sealing waits for a repeated removal. The refusal and status name all partners.
  The removal of a replaced disk no longer covers the node's new disk. An accepted loss still covers every restart, because its windows are partial.
  Beside a running replacement, `--accept-data-loss` was ignored if `--replicas-intact` was passed too. It now discards lost data, as for a stopped node.
- **Cost:** with the flag, a removal waits up to 15 s for partners that are down. Otherwise one that also restores the metadata's quorum would race with their registration.
- **Tests:** `TestReplicasIntactDoesNotCoverLaterRestart`, `TestReplicasIntactWaitsForStartingReplica`, `TestBothFlagsAcceptLossBesideReplacement`, `TestAdviceNamesEveryPartner`, `TestRemovalDoesNotCoverReplacementDisk`.

# A failed start changed the cluster ID

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** The meta nodes started once without their role, or with an address that they could not bind. With their original flags they then drew a new cluster ID, and refused all other nodes.
- **Cause:** `clusterid.Open` durably discarded the ID, so the return counted as a second move.
- **Fix:** `Open` writes nothing. The file changes when the node adopts an ID, or before a member rewrites its roster. Meta nodes that all get that far at wrong addresses still count as a copy.
- **Cost:** None known.
- **Test:** `TestOnlySavedAddressChangeDiscardsID`.

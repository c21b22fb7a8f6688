# An updated backup could not finish its interrupted restore (partly open)

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A scheduled backup ran between the interruption of a restore and its repetition. The new cluster then refused that restore, and every backup.
- **Cause:** The directory's lock ended with the command, so `Save` replaced the only manifest that the cluster accepts.
- **Fix:** `restore` keeps an empty marker file in the directory, and `backup` refuses meanwhile. The marker precedes the reservation, whose response may be lost. It is named after the cluster, so another cluster's restore does not remove it.
- **Failed attempt:** One marker, written after the reservation, covered neither of those cases.
- **What stays open:** A restore that cannot write to the directory, as through a read-only mount, while `backup` can. To `backup`, the directory and the old cluster then equal those without a restore, so it must update. Refusing such a restore would rule out read-only media. Continuing with the newer backup would count twice whatever the old cluster has compacted since, unless the new one could separate its own data from the restored part; that was not built. The cluster still ingests and seals.
- **Cost:** After an abandoned restore, backups to its directory fail until its marker is deleted.
- **Test:** `TestUpdateIsRefusedUntilRestoreEnds` and `TestUpdateIsRefusedWhileAnyRestoreMayBeUnfinished`. `TestUpdateIsRefusedAfterRestoreThatCannotWrite` is expected to fail.

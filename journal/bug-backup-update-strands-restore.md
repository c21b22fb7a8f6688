# An updated backup could not finish its interrupted restore

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A scheduled backup ran between the interruption of a restore and its repetition. The new cluster then refused that restore, and every backup.
- **Cause:** The directory's lock ended with the command, so `Save` replaced the only manifest that the cluster accepts.
- **Fix:** `restore` keeps the empty file `.spanfold-restore` in the directory until it ends, and `backup` refuses meanwhile. Not covered: a restore that cannot write there, an interruption before the response to the reservation, and a second cluster whose restore of the same directory ends first.
- **Cost:** After an abandoned restore, backups to its directory fail until the file is deleted.
- **Test:** `TestUpdateIsRefusedUntilRestoreEnds`. `TestUpdateIsRefusedAfterLostReservationResponse` is expected to fail.

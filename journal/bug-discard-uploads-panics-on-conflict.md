# `node discard-uploads` panicked on a commit conflict

- **Found by** an independent tester (a model) who reviewed the object storage fixes, with `discard_uploads_panics_on_conflict`.
- **Symptom.** The command printed `EOF` and left the discard half done. No release has this bug.
- **Cause.** `DeleteUploads` built a `pass` without the reader that a retry uses.
- **Fix.** It passes its reader.
- **Test.** `TestDeleteUploadsRetriesConflictAndMarksNoWindow`.

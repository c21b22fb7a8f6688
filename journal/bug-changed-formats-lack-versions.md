# Changed formats kept their version numbers

- **Found by** a developer (a model), who compared the format documents with those of release 0.3.0.
- **Symptom:** `spanfold restore` of 0.3.0 accepted a manifest with `counts` objects, failed on them, and advised repeating the command. Nothing told new metadata or outputs from old ones.
- **Cause:** fixes added fields and meanings that new readers can tell apart without a version.
- **Fix:** backup manifests, `outputs` items and the metadata have version 2, and readers accept 1 and 2. The metadata's version is a field of the coordinator's record.
  Release 0.3.0 ignores that field, so it guards only against later versions. Wide integers in residuals are covered by rule set format 4, and continuations by their own version byte.
- **Cost:** 19 bytes per tick. `spanfold backup` must be upgraded with the cluster.
- **A regression:** an independent tester (a model) of the operator's tools saw `backup` advise deleting a manifest of a later version. It now names the executable instead. That of 0.3.0 cannot be changed, so the changelog warns of it.
- **Tests:** `TestManifestOfLaterReleaseIsNotCalledReplaceable`, `TestMetadataHasFormatVersion`, `TestScanItemsReadsKnownVersions`, `TestDecodeManifestRejectsChanges`, `TestManifestVersionIsNotPartOfBackupID`, and the upgrade tests.

# Results whose seal was delayed expired at once

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** After a stall of 200 s with `--result-retention=2m`, windows were deleted 7 s after their seal.
- **Cause:** The age of results counted from their window's end.
- **Fix:** A results object records when it was sealed. A deletion hides the windows of all partitions, so it waits until all of them, large windows included, have been sealed for one retention.
- **Cost:** Two optional fields in the catalog, and one more read of it per deletion.
- **Test:** `TestAgeOfResultsCountsFromTheirSeal`.

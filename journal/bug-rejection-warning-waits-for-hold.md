# The warning about rejected spans waited for the hold

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** a sealed window lacked its `rejection` warning for 128 s with `--hold=2m`, and for 38 s with the default.
- **Cause:** `copyKeptSpans` counted rejections in the release pass, which waits for the hold.
- **Fix:** The first pass counts them. The stream's record says from which position it has, so the release pass still counts the records that were between both passes at an upgrade.
- **Cost:** One more field in each stream's record. The warning now precedes the storage of its span.
- **Tests:** `TestRejectionWarningDoesNotWaitForHold`, `TestRejectionInHoldCountsOnceAfterUpgrade`.

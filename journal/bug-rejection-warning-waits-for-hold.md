# The warning about rejected spans waits for the hold (open)

- **Found by:** an independent tester (a model) of the core. Release 0.3.0 has it too.
- **Symptom:** a sealed window lacked its `rejection` warning for 128 s with `--hold=2m`, and for 38 s with the default.
- **Cause:** `copyKeptSpans` counts rejections in the release pass, which waits for the hold.
- **Fix:** none was attempted, for lack of time. Counting in the first pass must cover the records between both passes at an upgrade.
- **Test:** `TestRejectionWarningDoesNotWaitForHold`, expected to fail. Its control has the default hold.

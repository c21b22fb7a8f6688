# The preview undercounted groups with short labels

- **Found by** an independent tester (a model) of the clients, with `preview_undercounts_short_labels`. Release 0.3.0 has it too.
- **Symptom:** `rules preview` reported 67 to 81 of 100 groups whose label has two bytes. Rule results were not affected.
- **Cause:** the window's index was the seed of the group key's hash. XXH3 combines a key of up to 3 bytes with its seed by XOR, so adjacent windows collided.
- **Fix:** the seed is the hash of the index.
- **Cost:** one more hash per match.
- **Test:** `TestGroupSampleSeparatesShortKeysOfAdjacentWindows`.

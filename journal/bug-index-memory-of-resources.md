# The index of a merge grew with its resources times their attributes

**Found by** an independent tester (a model) of [the attribute index](attribute-index.md).

**Symptom.** A merge of 64 MiB of blocks, with a distinct resource of 26 attributes per span, peaked at 1,012 MiB of live heap. Without the index it was 440 MiB. Each figure is one run, and includes the inputs and the test's data.

**Cause.** The limit of 16M postings covers only values. Each resource also added a presence posting of 8 bytes per key.

**Fix.** Above 65,536 targets, a key's presence term applies to all, as it already did above a quarter of them. The peak is then 703 MiB.

With 16 MiB of spans, ten random integers each took 170 against 145 MiB, and ten unique keys each 135 against 100 MiB. Keys beyond the first 4,095 still cost two postings per row group or resource.

**Tests.** `TestPresenceOfFrequentKeyHasBoundedPostings`.

# An apply of nearly 100,000 rules took gigabytes

- **Found by** an independent tester (a model) of the clients, who changed 95,000 rules several times.
- **Symptom.** Four such applies took 34 to 68 s each, and their node reached 2.1 GiB with 230 MiB of live heap.
- **Cause.** Each new version is stored as a set of one rule, and each set got a new compressor of 1.7 MB: 160 GB of garbage per apply.
- **Fix.** The compressors are pooled. The same applies take 7 to 11 s each, and the node reaches 0.9 GiB.
- **Cost.** None. A collector or worker still holds every unsealed set, at about 100 MiB for one that changes 95,000 rules.
- **Test.** `TestEncodingOfOneRuleAllocatesNoCompressor`.

# Four salvage tests depended on their seed

- **Found by** two developers (models), who ran the simulation with other seeds.
- **Symptom.** Each test failed for some seeds, so any change of scheduling could have failed it with the default one.
- **Causes.** All four are in the tests' setup.
  - `TestWindowsWithoutSalvagedRowsBecomePartial` deleted the results of the last partition, which has no rows for some seeds.
  - `TestRemovalOfUnknownWorkersEndsSalvage` expected the salvage to wait for the forgotten workers. With one partition, the worker that was down during the drain had every old object, so nothing was lost.
  - `TestOlderMetadataKeepsBothPartsOfSplitBlocks` did not expect the row of a window that sealed between its queries and the capture of the log.
  - `TestSalvageIgnoresUploadsOfCopy` captured the log while 16 of 32 spans were only in streams, which were deleted later. Such spans return only if a forgotten merge has combined them with a lost block.
    Otherwise the recovery loses them, although they were acknowledged before the log's end, and records a loss of their streams.
- **Fix.** The tests delete a partition that has rows, delete the remaining blocks, repeat the queries after a seal, and capture the log once each trace is in a block. The last one also reads each trace.
  The lost spans were [another bug](bug-salvage-omits-new-blocks.md).
- **Test.** Those four, with 30 seeds or more. Without the check of writer IDs, the last one fails for each of 8 seeds.

# The salvage panicked on a stream that was deleted meanwhile

- **Reviewed by** an independent tester (a model), who added the test to an existing fix.
- **Symptom.** A worker panicked in `restoreStream` with an index out of range.
- **Cause.** The salvage reads two snapshots. It took a stream without records that only the first one listed for a stream from the lost writes, and looked up its owner in an empty list of remainders.
- **Fix.** An unlisted stream is restored only if it has a remainder. No other caller reaches that lookup.
- **Test.** `TestSalvageSkipsEmptyStreamDeletedBetweenItsSnapshots`, which panics without the fix.

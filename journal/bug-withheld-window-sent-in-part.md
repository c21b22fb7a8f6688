# Remote write could send a part of a withheld window

**Found by** an independent tester (a model), in a review that followed the author's suspicion. Unit tests force the order of events; no run on real processes showed it.

**Cause.** One partition read that streams were missing. They returned, and another partition, which saw no record, sent its `:partial` samples. The first then committed its record and withheld the rest, so sums were low.
For the counters, each partition decided alone, although its totals include the increments of all.

**Fix.** A record that withholds windows commits only if the coordinator is unchanged, so every snapshot after the return has it. The counters are withheld if any partition has collected a withheld window.

**Cost.** A commit of the coordinator makes the partition read again.

**Tests.** `TestWindowIsWithheldOnlyIfItsRecordPrecedesTheReturnOfTheStreams` and `TestCountersAreWithheldIfAnyPartitionHasCollectedAWithheldWindow`.

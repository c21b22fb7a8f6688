# A generation that never served rolled back the metadata

**Found by** an independent tester (a model) of durability, with `unserved_generation_wins`.

**Symptom.** The leader of a recovery was killed twice, and then ran with an empty disk. When its old disk returned, that log won the next
recovery. A rule set was gone, and windows sealed again with other values.

**Cause.** Each interrupted recovery left a higher generation on one disk. The other members reused a lower number, and logs are ordered
by generation first.

**Fix.** A member reserves a generation's number in a file before it starts or joins it, and a recovery selects a number above all
reservations. The new directory is provisional, and counts as empty, until a second member has reserved its number. So every generation
that can win is known to two disks, and every later one outranks it.

**Rejected on paper.** A larger step between generations collides in the same way. With the provisional mark alone, one of the first two
members must remove its mark first, and a crash then leaves a generation that only one disk knows.

A generation after an accepted loss is never provisional: its source's damaged end has been cut off, so a second recovery from that
source would omit the step in the revision.

**Cost.** Two small synced files for each recovery or rejoin. A disk that release 0.3.0 left in this state has no mark.

**Test.** `TestUnservedGenerationDoesNotOutrankLaterOne`.

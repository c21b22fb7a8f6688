# Addresses in --join became permanent members

**Found by** an independent tester (a model) of the operator's tools, with `join_alias_prevents_next_start` and `join_typo_prevents_recovery`.

**Symptom.** After one start with host names or a mistyped address in `--join`, every later recovery waited for members that did not exist.
No command could remove them.

**Cause.** Each string was saved in the member list, spread to the other members, and counted toward the majority.

**Fix.** A member is a node ID. An address without one is not adopted from other members, is dropped once the member votes, and is read
from the saved list only if the log names it. That also repairs existing clusters. An address that answers under another name is replaced
by that name. A recovery ignores an address that no log names if two logs are intact, because one of them was not rolled back.

**Rejected on paper.** Ignoring every silent address lets the first node of an enlarged cluster, rolled back to when it was alone, start a
second cluster. Tombstones for false entries need a serving leader, which an affected cluster does not have.

**Cost.** None. A new cluster, or one with a single log, still waits for every address in `--join`, and says so.

**Tests.** `TestWrongJoinAddsNoMember`, `TestSavedFalseMembersDoNotPreventRecovery`, and for the counterexample `TestSingleLogAwaitsEveryAddressInJoin`.

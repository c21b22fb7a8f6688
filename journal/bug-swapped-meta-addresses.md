# Two meta nodes that exchanged addresses never started

**Found by** an independent tester (a model) of the operator's tools, with `swapped_meta_addresses_deadlock`.

**Symptom.** Each logged that its own original was still running, and no quorum formed.

**Cause.** Any answer at a member's old address counted as that member.

**Fix.** The answer must have its node ID and address. That alone is unsafe: the member list is keyed by address, so the first node to
move overwrites the other's entry, and a recovery would omit that node. The displaced node is now awaited by its ID, and a claim of an
address outranks the concurrent entry that gives it up.

**Cost.** A member that moves to the address of a lost member waits until that one is removed, if there is no quorum.

**Test.** `TestMembersExchangeAddresses`.

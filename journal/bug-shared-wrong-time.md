# A wrong time that nodes and clients share closes future windows (open)

- **Found by** the developers' work on [clock steps](clock-steps.md). After the clocks are corrected, current spans are rejected until real time reaches the closed windows.
- **Cause:** the clients' spans confirm the step, and the admission floor never falls.
- **Proof that no fix exists.** Take two histories in which the clocks of all nodes and clients advance by an hour at once.
  1. In A they are right afterwards: the cluster was down for an hour, or the clocks were slow. In B they are wrong, for any length of time. Wall clocks, monotonic clocks,
     disks and requests are identical until B's correction, so any program acts alike in both.
  2. In A, windows must seal within a bounded time of their end. For a jump above that bound, B therefore seals a window W that lies in the true future, and reports its result as exact.
  3. After the correction, a span of W arrives. If it is acknowledged as counted, that result differs from the rule over all acknowledged input. So it must be refused or rejected.

  A longer vote only lengthens B. Reopening W breaks step 3, since remote write has sent its result. Closing windows by uptime alone breaks step 2: each downtime would delay all later seals for good.
  Only a trusted time source separates A from B, and a cluster with one has no wrong time. The recovery is a backup and `restore --discard-from`, in which the operator withdraws W.
- **Test:** `TestCorrectSpanCountsAfterSharedWrongTime`, expected to fail.

# A drain could leave one worker, or no meta node

**Found by** independent testers (models), with `drain_approves_only_meta_node` and `concurrent_drains_leave_one_worker`.

**Symptom.** The only meta node was called drained. Two concurrent drains of three workers were both recorded, and sealing stopped.

**Cause.** The check ignored the meta role, counted workers that were down, and committed on the node's own record only.

**Fix.** A drain needs two other running workers, and for a meta node another running one. Drains and removals all compare and
rewrite `state/removal`, so they are serial, and the loser of a race is checked again.

**Cost.** None measurable.

**Tests.** `TestDrainRefusesOnlyMetaNode`, `TestDrainCountsOnlyRunningWorkers`, `TestOneOfTwoConcurrentDrainsIsRefused`.

# An edit of a pending rule across spans started it without its tuples

**Found by** an independent tester (a model), from the code. In a real cluster the first 3 windows of a rule with `join_windows: 3` sealed with wrong rows, and none after the fix.

**Cause.** An apply that starts such a rule takes effect `join_windows` later, so that the windows which the rule reads get its tuples. That delay was computed from the changes to the newest rule set.
An edit that keeps the version, such as `export: false`, counted as no start, although it replaces the pending change and so starts the rule at once.
Its first windows then sealed without the parents, roots and totals of earlier windows. Likewise a resumption used only the newest version's `join_windows`, and not that of the version which runs until then.

**Fix.** The apply also compares each set that it creates with the one that was scheduled for that time. `TestFixedWindowsHaveTuplesOfAllRulesThatReadThem` checks the invariant.

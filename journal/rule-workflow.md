# Rule updates by many teams

**Problem.** 250 teams share one numbered rule set. Deleting a rule needed `--prune` with every team's files, and a file
could take over another team's group by naming it.

**Scope.** `team` is a field of the request, and `rules.Scope` enforces it on the server inside the compare-and-swap loop.
Filtering in the client would race with other applies, and a credential could not enforce it. Diff and rollback are the
same request, so they cannot disagree with apply.

**Preconditions.** Requiring that the newest set is still the reviewed one would fail whenever any team applied in
between. `base_rule_set` therefore compares only the rules that the request would modify.

**Contention.** Each attempt decodes and encodes the whole set, so n concurrent applies did up to n²/2 such rounds, and
gave up after 50. A lock per node limits the contenders to the number of query nodes, and the attempt count restarts when
another apply has committed. The current set is decoded without parsing its expressions.

**History.** Changes are computed from consecutive stored sets. A change record per set would make filtered history
faster, but adds a format, and could double the size of a transaction that is already near etcd's limit. The cost is one
decode per set scanned, so the response is streamed newest first.

**Import.** A policy is converted completely or not at all: omitting one operand of `and` would keep far more traces.

**Activation is per set.** The newest set includes every pending change, so activating it early would activate them too.
Waiting for them would let one long `--activate-after` block every rollback and suspension. A time per rule would change
every reader of the schedule. An apply therefore copies each scheduled set with its own changes, and only the history knows
that such a set is interim.

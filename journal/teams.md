# Teams: ownership and raw budgets

| Target | Result |
|---|---|
| Evaluation costs at most 3% more with 250 teams | Met. Evaluating and folding 1,400 rules, 1,046 of them of listed teams, took 749 ns per span against 748 (`BenchmarkTeams`, medians of 8 concurrent runs on a busy machine; in an earlier series they differed by 2%) |
| Evaluation costs nothing without teams | Met: 744 ns against 755 before the change (`BenchmarkFlush`, in the same series) |
| A change of teams restarts only the series that it can affect | Met if the selectors differ in the value or prefix of one attribute |
| No team's token multiplies the storage | Met for stored spans, and missed for results. The gaps are below |
| Cost and convergence of the budgets with 600 collectors, and the cost of teams for rules across spans | Not measured |

**The problem.** A `rules:TEAM` token could read every span through a rule's labels, and its `keep: '{}'` stored all spans under default settings.

## Where the teams live

| Option | Why not |
|---|---|
| Their own metadata key | Backups, restores, archives and recovery would each need code, and an apply a second compare-and-swap |
| In the schedule | Every poll carries it |
| **The first entry of a stored rule set** | Chosen. Deltas, parts, archives and backups need no change, and `SetReader` hides the entry |

Each rule version holds its own ownership, so a window finishes under the selectors with which it began, and a read is authorized by the version alone.

**Wrong guess:** that selectors could be TraceQL with its usual semantics. There `resource.a = "x"` and `resource.a = "y"` both match an array, and `"1"` equals `1.0`, so no two selectors are disjoint,
and each new team would restart the series of all later ones. Selectors therefore see only strings.

**Wrong guess:** that a change of teams could be an ordinary apply. That waits for pending changes, which a team can schedule 7 days ahead, and so could keep its old selector. It now modifies the running and pending versions in place, as a suspension does.

## Evaluation

The ownership is part of a rule's resource condition, whose result is cached by the values that it reads. So the selectors run only for a new resource: 270 ns for 250 equalities, and 480 ns for 250 prefixes (`BenchmarkFindOwner`).
Rewriting each filter to `selector && !earlier` was not built: it has up to 250 conditions per team, and `!` of a missing value is not true.

A masked parent or root field gets a slot that only the team's spans fill. So the join never holds a value that it must hide, and needs no owner in its tuples.

## Raw budgets

| Option | Result |
|---|---|
| Suspend by default | Each attempt stores everything for the hold and a flush, a rename repeats it, and a rule just above the budget stops altogether |
| A token bucket of matches per collector | 600 collectors admit 600 budgets, and a match keeps a whole trace of any size |
| Dropping spans in decide or store | Leaves traces partial |
| **A fraction of trace IDs per rule, from a central token bucket** | Chosen |

A limited keep rule becomes a trace bound that every trace reaches. Decide already gives all spans of such a trace the rule's tag, so whole traces are charged without a new format.
That count arrives after the hold. Until then a match reserves the rule's measured cost, and a bucket per collector bounds the first 5 s.

In `team_rules_test.go`, 6,000 spans per minute meet a budget of 500. Only the root of each trace of 5 spans matches.

| Case | Minutes | Budget, with the burst | Stored |
|---|---|---|---|
| Two broad keep rules | 8 | 4,900 | 5,000 |
| A sample rule with the ratio 1 | 8 | 4,900 | 5,050 |
| A trace bound | 8 | 4,900 | 5,050 |
| A new rule name every 20 s | 6 | 3,900 | 6,385 |

On a local cluster of real processes at 5,000 spans/s, `keep: '{}'` with the default budget stored 37,500 spans in its first 30 s, and then about 1,300 per minute while it repaid them.

In the simulation, a narrow rule of the same team kept all its 240 spans in the first three cases. In the last, each new rule starts with a cost of 1, and the team ends in debt.

Overflowing recording rules were first suspended. [That stopped healthy rules](bug-team-overflow-stops-healthy-rules.md), so now only the storage of their excess spans is limited.

An admin's rules of an unlisted team have no default budget, so clusters without tokens behave as before.

A second way to store everything needed no rule: `--rollout 168h --activate-after 0s` leaves most collectors without the active set. A team's rollout is now shortened.

## Gaps

- A new worker of partition 0 forgets the debts.
- A burst on many collectors can exceed the 30 minutes of debt that are remembered. A rule that is deleted at once then costs 5 s of matches, with their traces, per 40 minutes.
- No budget covers the size of a team's results.

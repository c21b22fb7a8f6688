# A team's overflowing rule stopped its healthy rules

**Found by** an independent tester (a model), in a review of the raw budgets before their release.

**Problem.** By default, the overflowing recording rules of a team were suspended. The third round suspended all of its recording rules, and after 10 minutes their open windows were abandoned.
A backlog only delayed those steps. So default settings could stop alerts and discard results.

**Cause.** The design assumed that an overflowing span must be stored for the results to be exact. It need not: reduce defers it, and a worker counts it from the deferred record. The copy in a trace block serves only for inspection.
For the same reason, the spans beyond a flush's 256 MiB of residuals were never stored, although the docs listed them as a gap.

| Option | Result |
|---|---|
| Suspend and abandon only the offending rule | Still discards results by default, and needs a lock against renaming |
| Never store a team's overflows | The simplest, but it changes a team that is within its budget, and leaves no example of the excess |
| Charge them to the bucket of the keep rules | The first flush of 600 collectors would put those rules in debt for 40 minutes |
| **A separate bucket on each collector, with an equal share of the budget** | Chosen. It needs no feedback, so no fault or backlog affects it. A team whose spans reach few collectors stores less than its budget |

The suspension rounds, the abandonment and the teams' locks are deleted. `--suspend-over-budget` works as in release 0.4.0.

**Test.** `TestOverflowsStayWithinRawBudgetAndStopNoRule`.

## Faults limited a team that was within its budget

The same tester found three causes, in a model of one rule at 80% to 90% of its budget.

| Cause | Effect | Fix |
|---|---|---|
| During a backlog the full bucket wasted its refill, and afterwards minutes of stored spans arrived at once | After 3 minutes, the rule fell to 31% of its traces | The matches keep their reservations, which the refill pays for. Stored spans are charged when the backlog ends |
| A new controller took its first reports for 5 s of matches, and divided its predecessor's stored spans by its own matches | A failover lost 14 s of matches, and an outage of 3 minutes 99 s | Reports have their duration. A new controller charges the inherited cost per match until its own matches are stored |
| A new rule's first stored spans were divided by only the matches that were certain to be stored | Its cost was up to three times too high, and it lost 5 s of matches | The matches that may be stored count too |

On real processes, an outage of all workers for 100 s cut such a rule to a fifth of its traces for most of 40 s.

**What failed.** The model alone: it passed while a failover during a backlog, and a snapshot from before a pause, still limited the rule. Also letting the refill pay for reservations at all times. A rule's cost can be underestimated in its first minute, so the onset stored 18% more.

**Tests.** `TestFaultsDoNotChangeBudget` and `TestOutageOfWorkersDoesNotLimitTeamWithinBudget`.

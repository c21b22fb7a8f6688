# Raw budgets missed running rules, and suspended a healthy one

**Found by** an independent tester (a model) of the pipeline. In `raw_budget_omits_running_version.py`, a deleted daily rule stored 187 of 200 spans
without an alert. In `backlog_suspends_rule_after_worker_restart.py`, a returning worker suspended a rule for the counts that a backlog had inflated.

**Causes.** The checker knew only the newest set. Only its own memory said when the last backlog had ended.

**Fix.** It counts every version that runs for two more minutes. The margin keeps an ordinary correction from being suspended during its rollout. A version in its
last window is reported but not suspended, which would stop only its successor. A checker that has missed snapshots assumes that there was a backlog.

**Cost.** No automatic suspension for a minute after partition 0 moves. The checker holds the unparsed rules of the running sets.

**Tests.** `TestBudgetCoversReplacedVersionWhileItRuns`, `TestCheckerSuspendsOnlyAfterObservingWholePeriod`.

# One PromQL query killed a node

**Found by** an independent tester (a model) of the query interfaces, with `subquery_steps_crash_node` and `label_replace_crashes_node`.

**Symptom.** `max_over_time(x[90d:1ms])` ended the process with all its roles, and a retry at the next node ended the quorum. Four nested calls of `label_replace` did the same.

**Cause.** The engine's limit counts only samples. It allocates 16 bytes per step of a subquery before it has any, and never counts the labels that functions create.

**Fix.** Both are bounded from the AST, before the execution. All subqueries together may have `--promql-max-samples` steps, and [now a fifth of that](bug-promql-uncounted-step-memory.md). Each created label has a bound that is linear in the
longest loaded source value, which is checked again whenever a series loads. `label_join` and `count_values` had the same gap.

Measuring the real labels was rejected on paper. The engine selects `label_replace` by name and has no hook, so it would need a function in its global table that runs at every step.

**Cost.** The bound takes each `$` to copy a whole value. Ten nested calls with two references each are estimated at 1,024 times the source, so they are refused on a few thousand series even if they copy less.

**Test.** `TestCostlyQueriesAreRefusedBeforeEvaluation`.

**A regression.** A tester of the fix found that the bound refused a day's chart of `count_values` with one short legend. One copy of its value is now free (`TestValueOfCountValuesCanBeCopiedAtEveryStep`).

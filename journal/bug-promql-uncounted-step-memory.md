# Subquery steps and hooks held uncounted memory

- **Found by** an independent tester (a model) of the clients, with `join_steps_exhaust_memory`. A developer (a model) then found the last two causes by reading.
- **Symptom.** Eight of `max_over_time((none + none)[80m:1ms])` took 3.4 GiB without a sample, a regression of [the join hooks](bug-join-labels.md).
  With `vector(1)` as the operand they took 2.7 GiB, as in 0.3.0. One subquery of 200 nested `absent_over_time(none[1m]) or` exceeded 1.5 GiB, and so did 200 nested calls of `label_replace` on 25 MB of labels.
- **Causes.**
  - A hook's queue, and each enclosing join, kept an entry for every step, even an empty one.
  - A step was charged one sample, but a function reads a series through growing buffers of about 80 bytes per step.
  - The engine does not count the result of `absent_over_time`.
  - Each hook of `label_replace` kept its copy of all labels until the query ended.
- **Fix.** Hooks keep entries only for samples, and release their state after their last step. A subquery step is charged 5 samples, and a step of `absent_over_time` one.
- **Cost.** The subqueries of a query may have 1,000,000 steps by default, instead of 5,000,000. That is 115 days at 10 s.
- **Tests.** `TestHooksAllocateNothingForEmptySteps`, `TestStateOfFinishedHookIsReleased`, `TestCostlyQueriesAreRefusedBeforeEvaluation`.

# Spans over a cardinality budget lost their raw copy

- **Found by** the project on paper, and reproduced by an independent tester (a model) of request histories, with `peer_restart_folds_overflow_spans`.
- **Symptom.** A collector acknowledged 100 spans for a rule with `max_groups: 3`. Its peer restarted during the hold. None of the 97 spans beyond the budget was stored. Results stayed exact.
- **Cause.** The first pass of reduce kept the indexes of those spans only in memory. Any other process that ran the second pass folded them.
- **Fix.** The commit of the first pass writes the range of records with overflows to the stream's record. A reducer trusts its indexes only for flushes that it knows to have committed.
  Of any other record in the range, it stores all counted spans.
- **Rejected.** Evaluating again selects other spans, because budgets depend on flush boundaries. The indexes themselves would inflate a record that every worker reads each second.
- **Cost.** A stream that is taken over while it overflows stores up to one hold of spans that were within the budget. Overflows that release 0.3.0 held at the upgrade are unknown, and are folded.
- **Test.** `TestSpansOverBudgetAreStored` in `test/simulation`.

# Selectors and label lists omitted counters

- **Found by** an independent tester (a model) of queries, with `deleted_rule_hides_counter_view` and `label_api_omits_queryable_series`, and an earlier review (by a model).
- **Symptom.** `increase(calls_total[10s])` was empty for good if a deleted rule had that name. So were `{__name__=~".*calls_total"}` and `{rule_version=~""}`. Label lists lacked series that queries returned.
- **Cause.** A name resolved to the first rule that ever had it, and a pattern only to rule names. The label endpoints read only the windows that end in the range.
- **Fix.** A name resolves to every view that has it, and a query takes the one with the newest window in its range. A pattern that misses the rule's own series tries its views. The label endpoints read as far back as a series stays visible.
- **Cost.** A chart across the replacement of such a rule shows the newer one, with a warning. Listing a counter's labels reads 24 hours more.
- **Tests.** `TestDeletedRuleHidesNoCounterView`, `TestPatternsSelectCounters` and `TestLabelEndpointsListEveryVisibleSeries`.

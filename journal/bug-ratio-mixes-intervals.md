# A chart's ratio divided different periods

- **Found by** an independent tester (a model) of queries, with `chart_ratio_mixes_intervals`.
- **Symptom.** With a range of 10 s, errors of a 40 s rule over requests of a 10 s rule gave 0.4 instead of 0.1. At unsettled steps, `increase` over `sum_over_time` was too high as well.
- **Cause.** A sum whose window exceeds its range was left out of the shared period, so that it would not empty the other side of `or`. Each selector decided alone whether it repeats the newest window.
- **Fix.** Selectors whose values are combined always share their period, and repeat the same steps. A first attempt missed the operand opposite `scalar()`.
  The second had one flag for all operands, so a ratio of slow rules emptied an unrelated one beyond `or`. A tester of the fix found that (`TestUnrelatedOperandsEmptyNoSelector`).
- **Cost.** Such a ratio has a point only where both windows end.
- **Tests.** `TestShortRangeOfARatioCoversOnePeriod` and `TestOperandsRepeatTheSameUnsettledSteps`.

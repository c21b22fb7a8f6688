# A range mixed two units of one rule

- **Found by** an independent tester (a model) of the clients, with `range_mixes_units`.
- **Symptom.** After `duration / 1ms` became `duration / 1s`, an average was 1001 instead of 2, without a warning.
- **Cause.** Only a change to or from a duration counted as one of unit.
- **Fix.** Two versions have one unit only if both count spans, or apply one function to durations or to the same expression.
- **Cost.** Renaming the argument's attribute also starts a new period, with a warning, and restarts the counter.
- **Tests.** `TestRangeStartsAtAChangeOfFunctionOrArgument`.

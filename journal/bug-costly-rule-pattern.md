# One span under a costly rule pattern stops sealing (open)

- **Found by** an independent tester (a model) of the pipeline's limits, with `costly_rule_pattern_stops_sealing`.
- **Symptom.** With 20 copies of `(?:.*x){1000}` in a rule and a value of 1 MB, no window seals for minutes. Status names no rule.
- **Cause.** A pattern with too many DFA states takes its instructions times the value's bytes in steps, and reduce bounds neither that product nor its time.
- **No fix was attempted,** for lack of time. An interrupted match would make results inexact, and a lower limit on patterns would refuse rules that 0.3.0 accepted.
- **Test.** `TestCostlyPatternMatchesWithinOneWindow`, expected to fail, at a 2,000th of that size.

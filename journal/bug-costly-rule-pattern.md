# One span under a costly rule pattern stops sealing (partly fixed)

- **Found by** an independent tester (a model) of the pipeline's limits, with `costly_rule_pattern_stops_sealing`.
- **Symptom.** With 20 copies of `(?:.*x){1000}` in a rule and a value of 1 MB, no window sealed for minutes. Status names no rule.
- **Cause.** Once a pattern's automaton was full, package `regexp` matched the whole value again, at instructions times bytes in steps.
- **Fix.** A long value continues from its current state with an empty automaton, so it pays for each distinct state instead of each byte. A thread in a `.*` also replaces all threads that have yet to reach it.
- **Cost.** A long value builds its temporary states again for each match.
- **Open.** That attempt fails for a value that rarely repeats a state, such as random `x` and `y` under `.*x.{1000}`: it still takes 500 steps per byte.
  No matching algorithm is known that avoids the product in general. An interrupted match would make results inexact. A limit on patterns that admits
  a list of 1,000 substrings admits this one too, so a fix has to refuse the span or suspend the rule. Neither was built.
- **Tests.** `TestCostOfRepetitionDoesNotGrowWithText`, `TestMatchInPiecesEqualsRegexp`; expected to fail: `TestCostOfTextWithoutRepeatedStateIsBounded`.

The fix made the slow search of `TestSlowLimits` fast, so it never reached its timeout. That test now uses random names, which repeat no DFA state.

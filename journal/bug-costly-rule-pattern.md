# One span under a costly rule pattern stops sealing (partly fixed)

- **Found by** an independent tester (a model) of the pipeline's limits, with `costly_rule_pattern_stops_sealing`.
- **Symptom.** With 20 copies of `(?:.*x){1000}` in a rule and a value of 1 MB, no window sealed for minutes. So it was with 40 MB of random `x` and `y` under `.*x.{1000}`. Status names no rule.
- **Cause.** Once a pattern's automaton was full, package `regexp` matched the whole value again, at instructions times bytes in steps.
- **Fix.** A long value continues from its current state with an empty automaton, so it pays for each distinct state instead of each byte. A thread in a `.*` also replaces all threads that have yet to reach it.
- **Second fix.** A value that rarely repeats a state still took 500 steps per byte. Between automata, the threads are now a bitset, and those of one word that move by the same distance,
  or to the same target, take one step. `.*x.{1000}` takes 36 steps per byte, and about 20 times less time. A list of 1,000 substrings takes about 6 times less.
- **Cost.** A long value builds its temporary states and edges again for each match. So does one of a few hundred bytes under a repetition of 64 or more, once the automata are full.
- **Open.** That attempt fails where each thread reaches many others, as in `.*x.{40}(?:.?){900}`: 25 s per MB, half of the earlier time. No algorithm avoids the product of instructions and bytes for all patterns,
  unless the strong exponential time hypothesis is false (Backurs and Indyk, 2016). An interrupted match would make results inexact. A limit on patterns that admits
  a list of 1,000 substrings admits this one too, so a fix has to refuse the span or suspend the rule. Neither was built.
- **Tests.** `TestCostOfRepetitionDoesNotGrowWithText`, `TestCostOfTextWithoutRepeatedStateIsBounded`, `TestCostOfSubstringListIsBounded`, `TestBitsetMatcherEqualsRegexp`, `TestMatchInPiecesEqualsRegexp`;
  expected to fail: `TestCostOfOptionalRepetitionsIsBounded`.

The first fix made the slow search of `TestSlowLimits` fast, so it never reached its timeout. That test now uses random names, which repeat no DFA state.

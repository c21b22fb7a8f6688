# Decimal strings beyond int64 were rounded

- **Found by** an independent tester (a model) of the clients, with `decimal_string_is_rounded`.
- **Symptom.** For the strings 2^63 + 1 to 2^63 + 3, the sealed sum and maximum were rounded, and all three equalled the float 2^63.
- **Cause.** A `traceql.Number` was an int64 or a float64, and so was each value in a residual.
- **Fix.** A number can be a wide integer, of any size in the float64 range. Comparisons, arithmetic, sums, extrema, quantiles, exemplars and `top` use all its digits.
  Each rule that this can affect gets a new version. Its stored version still rounds, so its windows finish as they began.
- **Cost.** A number takes 32 bytes instead of 24. Every apply parses the stored rules to find those that need the new version.
- **Unchanged.** A string with a fraction is the nearest float64, like a literal, so that `"0.1" = 0.1`.
- **A regression.** The parser advised appending `.0` to an integer literal beyond int64, but that rounded literal no longer equals the string. A tester of the fix found that, with
  `wide_literal_advice_matches_nothing`. It now advises quotes, which `traceql/parser_test.go` checks. A rule that followed the old advice needs them too.
- **Tests.** `TestDecimalStringAboveInt64IsExact`, `TestOnlyUpgradedRulesHaveWideIntegers`, `TestWideIntegersMatchReference`, `TestRandomSplitsMatchOracle`.

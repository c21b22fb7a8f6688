# Decimal strings beyond int64 were rounded

- **Found by** an independent tester (a model) of the clients, with `decimal_string_is_rounded`.
- **Symptom.** For the strings 2^63 + 1 to 2^63 + 3, the sealed sum and maximum were rounded, and all three equalled the float 2^63.
- **Cause.** A `traceql.Number` was an int64 or a float64, and so was each value in a residual.
- **Fix.** A number can be a wide integer, of any size in the float64 range. Comparisons, arithmetic, sums, extrema, quantiles, exemplars and `top` use all its digits.
  Each rule that this can affect gets a new version. Its stored version still rounds, so its windows finish as they began.
- **Cost.** A number takes 32 bytes instead of 24. Every apply parses the stored rules to find those that need the new version.
- **Unchanged.** A string with a fraction is the nearest float64, like a literal, so that `"0.1" = 0.1`.
- **Tests.** `TestDecimalStringAboveInt64IsExact`, `TestOnlyUpgradedRulesHaveWideIntegers`, `TestWideIntegersMatchReference`, `TestRandomSplitsMatchOracle`.

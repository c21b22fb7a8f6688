# Decimal strings beyond int64 are rounded (open)

- **Found by** an independent tester (a model) of the clients, with `decimal_string_is_rounded`.
- **Symptom.** For the strings 2^63 + 1 to 2^63 + 3, the sealed sum and maximum were rounded, and all three equalled the float 2^63.
- **Cause.** A `traceql.Number` is an int64 or a float64, and so is each value in a residual.
- **Fix.** None was attempted in code. It needs a third kind of number in comparisons, index keys and the stored extrema, exemplars and quantiles, whose keys have 64 bits. Every rule that aggregates an attribute would also need a new version.
- **Test.** `TestDecimalStringAboveInt64IsExact` is expected to fail.

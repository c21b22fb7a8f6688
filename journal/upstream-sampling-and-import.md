# What happens to spans before Spanfold

## Thresholds

A span with `ot=th:8` stands for two. After the 3% sample it stands for about 67, but it was forwarded unchanged.

| Option | Result |
|---|---|
| Write the threshold of the product of both probabilities | Wrong. OpenTelemetry's probability sampling specification requires randomness >= threshold. Our sample is an xxh3 hash, independent of that randomness, so most forwarded spans would contradict it |
| Sample by the specification's randomness | It changes which stored traces count as sampled, needs `rv` in the digests, and keeps everything or nothing for IDs that are not random |
| Erase the threshold | Chosen. The specification prescribes it for an unknown probability |

Errors and keep rules keep every matching trace, so their upstream threshold stays right. The decision uses the reason of each
span, not of its trace: a span that the sample kept before a late error would otherwise have been folded.

The check costs 0.3 µs per forwarded span, and 1.3 µs if it erases a threshold (one run on a busy 2-core machine).

## Import

[A later entry](importing-real-configurations.md) replaces the omissions with warnings.

The import printed a note for a preceding `filter`, and then emitted a rule that counted every span. Translating OTTL was not
attempted: its comparisons differ from TraceQL's for missing values, arrays and decimal strings, so a near translation is
another wrong rule. Omitting every rule after any unknown processor is safe, but nearly every real pipeline has one. So each
processor has an upper bound of its effect, and a rule is omitted only if it reads something within that bound. Only the user
knows whether a processor stays in front of Spanfold, which `--ignore` states.

`drop` and `invert_match` policies do not omit the other keep rules. Those rules change no count, and without them traces that
the Collector kept would be lost.

# A lazy DFA for regular expressions

In a profile with other traffic and rules than ours, regular expressions took 2.0 of 27.9 µs per span. They ran on URLs and SQL
statements, which rarely repeat, so the evaluator's cache of results missed. Package `regexp` has no DFA, and ran each pattern alone.

## Design

`internal/base/lazydfa` builds states from `regexp/syntax` programs when a text first reaches them.

- All patterns of one field at one node of the [rule index](rule-index.md) share an automaton, up to 256. The prototype had one per pattern.
  This replaced the cache of results and the index of literal prefixes.
- A final `.*` is removed. A pattern that has matched then drops its other threads, and a text can be decided before its end.
- Up to 6 patterns first search for their longest required literal.
- An automaton may take 256 KiB plus 16 KiB per pattern. Beyond that its patterns are split in two, because 20 patterns `.*x.*` have
  2^20 states together and 2^10 in each half. A single pattern falls back to `regexp` for the texts that need a further state, or for long ones to [temporary states](bug-costly-rule-pattern.md).
- An evaluator's automata may take 16 MiB. They are discarded only after 64 MiB of fallbacks, so that building states cannot dominate.

## Measurements

`BenchmarkFlush/capture/rules=1400` in `internal/pipeline/fold` has the multiplied `otel-demo-2024-12`, and half of its rules apply a pattern.
Still evaluating one span at a time, the DFA alone took a flush from **7.0 to 2.5 µs** of thread CPU time per span, fastest of three.

`BenchmarkStatements` matches 84-byte statements against unanchored and case-insensitive patterns. These are single runs in elapsed time on a
machine several times overloaded, so only the orders of magnitude count.

| Patterns | `regexp`, µs per text | DFA with its states built | Its memory |
|---|---|---|---|
| 1 | 3.3 | 0.1 | 4 KiB |
| 10 | 45 | 0.8 | 59 KiB |
| 100 | 500 | 1.9 | 1.1 MiB |
| 1,000 | 5,000 | 12 | 5.6 MiB |

The first 164 texts against 1,000 patterns took 1,500 µs each, so even building the states was faster than `regexp`.

## A surprise

The differential test found that `regexp` matches `\x{d800}` against U+FFFD if it is in a literal prefix, which is converted to UTF-8.
A stored rule must keep its meaning, so patterns with a literal surrogate always fall back.

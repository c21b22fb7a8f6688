# Rule index

The goal for `internal/rules/match` is 0.4 µs per span with 1,400 rules of which 7 match, at most 1.3 times that with
10,000 rules, and little memory, because every collector holds a copy. **The scaling goal is met. The absolute goal is
not: evaluation takes about 2 µs.**

## Design

A filter is split at its top-level `&&` into predicates, and equal predicates are shared.

- Predicates on `kind` and `status` become a 28-bit mask. Each trie node has the union of its subtree's masks, so one AND
  prunes a subtree before any attribute is read.
- Resource predicates form the resource trie. Its result is cached by the projection of the resource onto the attributes
  that those predicates read, so the hosts of one service share an entry. A miss is an indexed traversal too.
- The other predicates form the span trie. A rule's resource condition is a *guard* edge in it. When the resource changes,
  the evaluator links the active guards into per-node lists, at a cost proportional to their number.
- A node finds candidate children by field: hash tables for equality, sorted bounds for ranges, literal prefixes and a
  result cache for regular expressions, and presence for arithmetic and negation. A disjunction is entered under each
  alternative. If the lookup is only a necessary condition, the child evaluates the predicate.
- Attributes are hashed in one pass on first use, each field is decoded at most once, and rules with equal `by` lists share
  one group key.

`FuzzIndex` compares matches and groups with the reference evaluator on random rules.

## Measurements

`BenchmarkScanAndEvaluate`, in ns per span: median and range of three alternating runs on a 32-core AMD EPYC virtual
machine. About 300 ns of each figure is scanning. The ranges for 1,400 rules overlap, so that difference is uncertain.

| Variant | 1,400 rules | 10,000 rules | Program and evaluator, 1,400 rules |
|---|---|---|---|
| One span trie per resource condition; every attribute key looked up in a table (d420e76) | 3,294 (2,553-3,558) | 3,198 (3,173-3,221) | 500 KiB |
| One span trie with guards; a per-span hash table of attributes (03c38b0) | 2,483 (2,014-2,897) | 2,186 (1,920-2,464) | 381 KiB |

With 1,400 rules a span visits 12.9 nodes, decodes 15.0 fields and evaluates 6.5 predicates directly. The profile is
flat: of the benchmark's time, field decoding took 27%, building matches and group keys 16%, and directly evaluated
predicates 13% (the last two include the decoding that they cause). No line of the package exceeded 6%.

## Not tried

- A merged trie per distinct resource. It would remove guards, but 600 services would each need a copy of the rules that
  have no resource condition.
- A cache from an attribute's encoded bytes to its true predicates, which would skip decoding for low-cardinality fields.
- Evaluating one predicate over a batch of spans, for better branch prediction.
- Smaller nodes and field states. A value has 80 bytes and is copied out of `otlp.DecodeValue`.

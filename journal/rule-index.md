# Rule index

> Superseded in part: recording rules traverse this index [a batch at a time](batch-evaluation.md), and patterns use a [lazy DFA](lazy-dfa.md).

The goal for `internal/rules/match` is 0.4 µs per span with 1,400 rules of which 7 match, at most 1.3 times that with
10,000 rules, and little memory, because every collector holds a copy. **The scaling goal is met. The absolute goal is
not: evaluation takes about 1.4 µs.**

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
  one group key. A key of resource labels is built once per resource. A program with at most four span attribute keys
  searches the attributes linearly instead.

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

## Constant factors

Each row adds one change to the previous row. The figures are ns per span, with about 280 ns of scanning: the median and
range over three runs of the fastest of 20 samples. All variants ran concurrently on a 32-core AMD EPYC virtual machine
with a shared host, where the median sample was up to 52% slower than the fastest. The total gain is outside the
ranges; most single steps are not.

| Change | 1,400 rules | Four keep rules |
|---|---|---|
| Before (25f45de) | 1,959 (1,863-2,082) | 425 (400-441) |
| Values decoded into registers; inline decoding of fixed-size span fields | 1,867 (1,798-2,039) | 419 (419-434) |
| Field states expire by generation; resource group keys are cached | 1,844 (1,781-1,854) | 438 (419-445) |
| Enqueueing and numeric comparison without branches | 1,734 (1,727-1,770) | 427 (418-438) |
| Attributes split once; linear search for few keys | 1,788 (1,674-1,823) | 390 (387-401) |
| A missing left operand skips the right one | 1,682 (1,664-1,695) | 386 (363-404) |

The last variant takes 1,766 ns with 10,000 rules. Scanning the OpenTelemetry Demo capture did not change (229 and
227 ns). Sixteen slots per string table entry instead of four gained nothing (1,268 against 1,237 ns on a shared 2-core
machine) and were not adopted. The profile is still flat, so a large gain needs fewer steps per span, not cheaper ones.

## Not tried

- A merged trie per distinct resource. It would remove guards, but 600 services would each need a copy of the rules that
  have no resource condition.
- A cache from an attribute's encoded bytes to its true predicates, which would skip decoding for low-cardinality fields.
- Evaluating one predicate over a batch of spans, for better branch prediction. It needs another interface than `Evaluate`.
- Smaller nodes and field states. A value has 80 bytes.

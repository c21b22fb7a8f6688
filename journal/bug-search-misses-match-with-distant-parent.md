# A search missed a match whose related span ended outside the range

**Found by** a new simulation test. An independent tester (a model) had once seen a search list too few matches. That run left no record, so it is not known whether this was its cause.

A review of the snapshot, the catalog's cache, the rounds and the cut at the newest traces found no defect: a search reads one pinned revision of the catalog.
`TestSearchesAreCompleteWhileBlocksAreReplaced` then compared searches with the acknowledged spans during merges, uploads, splits and faults. It failed in 7 of 120 seeds, each time for a structural search.

## Cause

A search of whole traces scans for its most selective filter. For `{ A } > { B }` that can be `A`, whose span is not in the result, and can end outside the range although the match ends in it.
Such spans were found only by the search for overlapping traces, which has a budget: half of the range's bytes, or 32 uploaded blocks, and the 1,000 nearest candidates. Its warning says that a trace can be missing only if no match ends in the range.
So the answer depended on an estimate of costs, and on the sizes of blocks. Root fields, `&&` and the union operators had the same defect.

## Fix

- The planner knows whether a span of the result can fail the scanned condition. If so, and the range has too few results, the search scans all blocks within 15 minutes of it. At a limit it is then partial.
- A worker that has evaluated a trace also knows whether it overlaps the range, so such a candidate is never dropped for nearer ones.
- The cost of such a condition includes those minutes. `&&` can scan for either operand, which needs none.

| Rejected | Why |
|---|---|
| Scan only for the result's filter | `{ rare } >> { kind = server }` would read everything |
| Do so whenever the budget has been exceeded | In a large cluster it always is |

**Cost:** a search of an hour that has few results and scans for a parent reads the indexes of a quarter to a half more blocks. For a short range the planner now prefers the result's filter, unless the other is far rarer.

**Tests:** 240 seeds pass, among them those 7. `TestSearchFindsMatchWhoseParentEndsOutsideRange` fails without the fix for each of its three queries. The stress test has four forms of query, no step of the clock, and no real processes.

## The cost for a short range

An independent tester (a model) timed it in a simulated cluster with 480,000 stored spans in 32 minutes. The budget for adjacent blocks was lowered to half of the range's bytes, as in a large cluster.
A search whose only filters were indirect, and which had few results, took up to 5 times as long. So the planner can now also evaluate all traces of the range, if that costs less than the near blocks.

| CPU ms for a range of one minute, in one run each | Before the fix | With it | Now |
|---|---|---|---|
| `{ rootServiceName = "service-1" }`, 20 results | 14 | 14 | 18 |
| `{ rootServiceName = "service-1" && traceDuration > 1s }` | 30 | 148 | 68 |
| `{ trace:errorCount > 3 }` | 62 | 256 | 68 |
| `{ resource.service.name = "service-1" } > {} \| count() > 4` | 64 | 320 | 83 |
| `{ span.customer = 7 } >> { status = error }` | 33 | 88 | 85 |
| `{ root.span.customer = 7 }` | 29 | 82 | 82 |

The rest is the price of the complete answer. A search with a single filter on the span itself is not affected.

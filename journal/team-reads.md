# Reads with a team's token

**Met:** no response to a team's token contains or depends on a hidden value, in two simulated clusters that differ only in those values. The requests cover every route that the token reaches, and 200 random queries.
**Missed:** response times still depend on hidden values, because the teams share an index. **Not measured:** a team's queries in a cluster of full size, and how many requests the timing takes to reveal a value.

## The problem

A `read` token read every span. A team must see the shape of the traces that it takes part in, and none of the other teams' attributes. Removing attributes from responses is not enough:
a filter, a count, a negation or a byte count each tests a guess of a hidden value.

## Where to mask

| Option | Result |
|---|---|
| In each response | Not built. Filters would still match hidden values. |
| Rewrite each query to `owned && condition` | Not built. It needs a rule for every operator, aggregate and joined field, and a new one leaks by default. |
| A second, masked copy of each span | Not built. It adds storage for each span, and a change of the teams would not apply to stored traces. |
| In the block readers | Chosen. Every scan reads spans through a cursor, and every lookup through one function, so `traceblock/mask.go` precedes all evaluators. |

A cursor tests the ownership once per resource of the block. The caches of results by dictionary value have a separate table for masked spans. The page cache holds stored bytes, below the mask.
The row cache is keyed by rule version, which includes the team, so restricting the list of versions restricts all of PromQL.

A preview is the exception. A masked resource can satisfy a selector such as `{}` that the original does not, so it gives the original spans to the team's rules, which mask them as in the pipeline.

## The index

The planner already emitted no index term for a condition that an absent value satisfies. So the index of the unmasked spans selects a superset of the masked matches, also for `= nil` and negations.
If a filter needs a hidden field, only the team's spans can match, and its selector narrows the scan too. Otherwise a masked match needs a span of the team in its trace, which is looked up in the neighboring blocks.

CPU time for the generated block of `BenchmarkBlocks` (`-bench Blocks/generated/teams`), the fastest of 20 runs on a shared machine. The team owns one service. Searches have a limit of 20.

| Query | `read` | `read:TEAM` |
|---|---|---|
| An absent attribute value | 0.04 ms | 0.12 ms |
| `{ span.http.route != nil }` | 1.8 ms | 1.3 ms |
| `{ status = error }`, `{}` | 0.66 ms | 12 ms, because most traces are not the team's |
| `{} \| count_over_time() by (name)` | 189 ns per span | 284 ns per span |

## What leaked after masking

I expected masking to be the whole job. These depended on hidden values without containing one:

| Channel | Found by | Fix |
|---|---|---|
| The order of a trace's spans. A block sorts them by the bytes of their resources, so a team could have searched for a value by sending its own spans into the trace. | The comparison of the two clusters: 209 responses differed | Lookups sort again after masking. Above 32 MiB in one block, they sort parts that a hash of the masked span selects. |
| The tags before a limit, and ties between exemplars | Following that order through the code | The limit applies between traces. The later span wins a tie. |
| `inspectedBytes`, the block counts and the limit of 16 GiB | Reading the code | A team's scan counts no bytes. |
| The row groups that a long metrics query samples, and the condition that a search of whole traces starts from | The same | Both use only the terms of visible fields. |
| The block's lists of attribute keys and services | The same | A team's listing scans spans. |
| A 404 that explains why a trace is absent, and the 422 of a large trace | The same | One text, and visibility is tested before the limit. |

To check the test, I removed five guards one at a time. It failed for four: the cache of masked results, the lists of names, the test of a rule version, and the masking of pending spans.
The fifth only keeps a team's bytes from counting against the limit of 16 GiB, which no test reaches.

## What remained

Response times, and the order of the spans in a scan. An independent tester [measured and closed both](bug-team-side-channels.md), so a team's scans no longer use the index terms of hidden keys.

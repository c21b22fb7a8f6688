# A team's token could infer hidden values

**Met:** the four ways below to learn a hidden value are closed, and one team's scans no longer fill a query node.
**Missed:** a team's search by an attribute has lost the index, and is about 20 times slower on 2.5 minutes of traffic. Its time grows with the range.
**Not measured:** that cost at full size or over object storage, and differences of a response time below about 2%.

An independent tester (a model) found these on three nodes with TLS and tokens. They had received 3 million generated spans, half of the traces with an error, and 13,000 traces of two teams.

## The index and the distinct values

A team's search passed the terms of hidden keys to the index, and its patterns to the distinct values of each row group. Both cover all teams. These are the medians of 60 alternating requests:

| The value or prefix is | Another team's | Absent | Another team's, after the fix | Absent, after the fix |
|---|---|---|---|---|
| `span.card = "…"` | 67 ms | 7 ms | 140 ms | 140 ms |
| `span.card =~ "4929.*"` | 82 ms | 54 ms | 139 ms | 138 ms |

The first was slower in 60 of 60 pairs, and the second in 59, so a few requests revealed each character. After the fix those were 34 and 29.

| Option | Result |
|---|---|
| Intersect the term with the team's resources | That was the design. A row group has 512 spans of many teams, so the intersection is seldom empty. |
| A term for each pair of a value and a service | Not built. Two teams can have one service name, and a team can send spans with any. |
| A term for each pair of a value and a resource or an owner | Not built. The first multiplies the terms by the hosts. The second needs a rewrite of the blocks after a change of the selectors, or a full scan of the earlier ones. It is the way to regain the speed. |
| **Only the terms of visible fields and of the team's selector** | Chosen. Sampled queries already did that, so their special case is gone. |

## The order of a trace's spans

The writer sorted a trace's spans by the bytes of their resources. Lookups sorted them again, but scans did not, and floating-point addition depends on the order.
A team adds spans of 1 ns with a resource of its choice to a trace that has a long span of another team. `sum_over_time` then returned 9007199.254740993 if the hidden resource was below the chosen one, and …996 if it was above.
That is a binary search of any resource attribute, without timing. The limits of `compare()` and the sums of a spanset depend on the order too.

The writer now groups by service, and otherwise keeps the order of arrival. Sorting in the scan would have failed for a trace in several row groups.

| Order within a service | Generated, compacted | Demo, compacted | |
|---|---|---|---|
| Resource, scope and start | 43.27 B per span | 41.42 | The leak |
| Start | 43.36 | 41.38 | A response could repeat a large resource for each span |
| **Arrival** | 43.52 | 41.67 | It repeats one at most as often as the requests did |

The CPU time of `BenchmarkBlocks` is within its noise of about 4%. Blocks of earlier releases keep their order until they are merged, and spans that a team sends now are not in them.

## Previews

A preview gave the original spans to the team's rules, whose ownership is tested after the conditions on the resource. 40 costly patterns on `resource.host.name` took 3.2 s if their prefix matched other teams' values, and 0.9 s if not.
It now masks those spans first. If the team's selector would match a masked resource, the attributes that the selectors read remain.

## The rules of an unlisted team

A token with `read:shop` and `rules:other` applied `keep: '{ span.card = "…" }'` for the unlisted team, and read `keep_reason: rule` in its traces. It now gets 403.
Two tokens can still do that, because an unlisted team's rules must keep their meaning.

## One team's scans

While one team repeated 32 concurrent searches, another token's search took 2.8 to 3.2 s instead of 0.03 s. The team had all 8 slots and the head of their queue. With 2 slots for each team it took 0.2 s.
PromQL, results and lookups still have one queue for all tokens.

The tests are `TestHiddenValuesSelectNoRowGroupsAndNoPlan`, `TestStoredOrderIgnoresHiddenValues`, `TestPreviewEvaluatesNoHiddenValue`, `TestTeamReaderDefinesNoRuleOverAllSpans` and `TestTeamLeavesScanSlotsToOthers`.

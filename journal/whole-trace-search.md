# Searching whole traces

| Target | Result |
|---|---|
| A structural search takes at most twice as long as its filters alone | **Met** against the sum of the filters' requests: 0.8 to 1.8 times. Against the slower filter alone it is up to 3.2. **Missed** if frequent filters have almost no related spans: the filters stop at their limit, and the search reads everything |
| Bounded memory for a trace of 100,000 spans | **Met**: three searches of one raised the highest peak of a node by 58 MB. A query node evaluates two such traces at a time. A structural search of it took 0.69 s, and a plain one 0.29 |
| Random queries equal a naive evaluator | **Met**: 300 over three blocks, and 60 on a running cluster |

Not measured: 24 workers, object storage with a real latency, and fully merged blocks. Tempo's meaning was taken from its documentation and from what Grafana sends; no query was compared with a running Tempo.

## Problem

A search tested one span at a time. "Failed traces of gold customers" could not be written if the tier was on the root, and Grafana's trace duration and root name controls got status 400.
A trace is in one partition, but in any number of its blocks, and no block says which of its traces continue elsewhere.

## Design

1. The query node asks two blocks what each filter would cost, and picks the cheapest one that every matching trace must satisfy. All blocks must use the same: if each chose its own, a trace with one operand in each of two blocks could be a candidate in neither.
2. A worker scans for that filter as before. For each candidate it probes the Bloom filters of the blocks stored within 15 minutes, and evaluates the pipeline on the projected columns.
3. The query node evaluates it again on the whole trace, which it reads for the summary anyway. So a result is never false, and the ordering, overlap and partial scans are those of a plain search.
4. If it needs more traces, it also evaluates those with a span of over 15 minutes, which the index finds.

The evaluator keeps IDs, times and a bit per filter. Fields of other spans become attributes of a copy of the span, so the rules' evaluator gives them their meaning. It reads the trace a second time for those, instead of retaining spans.
Each structural operator marks spans once, so a chain of 100,000 spans is linear, and cycles end.

| Option, rejected on paper | Why |
|---|---|
| Look up every candidate on the query node | 1 to 4 ms each. A frequent filter has millions |
| Probe all blocks of the partition | A Bloom filter errs once in about 1,000 probes, and each error reads a row group. With an hour of blocks that doubles a dense scan |
| Merge all blocks of a partition in trace ID order | It decodes each row group once, but cannot stop at the newest matches, and a job would be hours of data |
| Make every long span a candidate of the scan | A fleet with streaming calls would slow every search. The separate pass is bounded, and warns |

## Measurements

Three workers with two processors each, on a shared host with a load of 35 on 32 cores, had 9M generated spans, of which half the healthy traces were stored, in 102 unmerged blocks. Medians of 5 requests with `limit=20`, in ms:

| Search | Its filters alone | Search |
|---|---|---|
| Largest service `>>` errors | 23 and 31 | 99 |
| Rare service `>>` server spans | 20 and 19 | 56 |
| Server spans `>>` rare service | 19 and 20 | 30 |
| Server spans `>` server spans | 19 and 19 | 61 |
| Server spans `>>` an absent status code | 19 and 195 | 172 |
| Errors `!<` errors | 31 and 31 | 39 |
| Drilldown's structure query, 200 traces | 72 and more | 139 |
| `trace:duration > 1h`, no match | None | 2,557 |

`BenchmarkWholeTraces` has the workers' part on an idle machine, in ns per stored span for a scan without a limit. Server spans alone take 115, and `{server} > {server}` 251. The largest service takes 58, errors 56, and their `>>` 130.
Evaluating a condition on only root and trace fields once per trace took `trace:duration > 1h` from about 480 to 180, on a busy and an idle machine respectively.

## Wrong guesses

- **The scan's own decoded row group can be reused.** Row groups end after 512 spans, in the middle of a trace, so nearly each one would be decoded again for its neighbor's last trace. A separate reader with two open row groups costs the same.
- **A trace that looks long can be handed to the query node.** The early part of a long job does not look long. Hence step 4.

## What stands in the way

A dense scan of unmerged blocks read 3.5 times their bytes: each row group for the filter, for its own traces, and for those of both neighbors. That is the last row above, 1.2 µs per span.
Only a block that recorded which traces continue elsewhere, or a trace's duration, would avoid it. The same record would also remove the limit of 15 minutes.

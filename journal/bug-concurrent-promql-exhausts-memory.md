# Concurrent PromQL queries within their limits killed a node

- **Found by** a developer (a model), who sent queries just below each limit to a node with 1.5 GiB.
- **Symptom.** Eight concurrent queries with deeply nested, mostly empty operands exceeded the node's memory. One alone took 800 MiB.
- **Cause.** The limits are per query, and ignore the node's memory. The engine also hands a recycled slice of any capacity to a series of few samples, and counts only those.
- **Fix.** A running request is canceled with 503 once the live heap exceeds 65% of the container's or machine's memory, if it has grown by 5% of that memory during the request.
- **Rejected on paper.** A bound from the AST would have to assume that every operand retains `--promql-max-samples`, and so refuse ordinary queries.
- **Cost.** Go cannot attribute memory to a request, so every request that runs during the growth is canceled, [unless it is small](bug-memory-guard-cancels-small-queries.md). The bound applies while a query runs, not before.
  It does not know of `RLIMIT_DATA`, or of other processes on a machine without containers.
- **Tests.** `TestQueryIsCanceledBeforeMemoryIsExhausted`, `TestMemoryGuardRequiresLargeAndGrowingHeap`.

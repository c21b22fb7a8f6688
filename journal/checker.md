# Checking promises from a client history

## Spans in doubt

A span whose request failed may count or not, but must count in every rule or in none. The checker cannot ask the cluster
which it was, because folded spans leave no identity.

| Option | Result |
|---|---|
| Accept any count between the acknowledged spans and those plus the spans in doubt | Not built. It passes a span that counts in one rule only, and cannot check a sum or a quantile |
| Require clients to retry until acknowledged | Not built. It removes the case instead of checking it, and a window may close first |
| Search for one subset that explains all replies | Chosen |

Each row, audit and trace reply constrains how many of its spans in doubt are counted. A backtracking search propagates those
counts, and compares a row's value once its spans are decided. It first treats the spans of one request and window as one
variable, and then, since the promise is per span, each span as its own.

The problem contains subset sum. With 802 spans in doubt, three rules without groups, and one request counted only in part,
the per-span search found nothing in 2M assignments (108 s on a shared 2-core machine). With every request counted whole or
not at all, the same history takes under 0.5 s. The bound now counts visited samples instead of assignments, and reaching it
is a violation. A run with many spans in doubt should have a rule with many groups, such as `by (trace:id)`, so that
propagation alone decides.

## Reference evaluator

It interprets every rule for every span, except that it skips a rule for a resource that fails one of the rule's
resource-only conjuncts. That takes 48 µs per span with 1,400 rules and 7.4 matches per span, decoding included (same
machine), so 1M spans need no index that could share a defect with the product's.

## Large runs

Requests are compressed into memory or a file and evaluated after the run. Evaluating them as they are sent was not built:
it would take CPU from the measured cluster, and the active rule versions are known only afterwards.

## Exemplars and suspensions

"The trace is stored" passed any kept trace, even one of another group. Each row now lists its spans of the trace sample. Only
an acknowledged error span makes an exemplar mandatory, because a client cannot tell whether another span was kept before it was folded.

A suspended rule was expected to have rows, which went unnoticed because no checked run suspended one.

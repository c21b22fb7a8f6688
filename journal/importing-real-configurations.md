# Importing real configurations

| Target | Result |
|---|---|
| Imported series have the source's names, labels and units | Met for span metrics: over 72,000 captured spans, all 616 series equal those of the connector of version 0.165.0, bucket by bucket |
| The same for the service graph | **Partly.** 29 of the connector's 46 edges are equal. 14 lead to virtual server nodes, 2 come from a consumer's links, and one has 219 calls instead of 190, because 29 client spans have two server spans |
| Configurations in ConfigMaps, Helm values and operator resources | Met for the forms in the tests. The 21 real configurations, of which 6 gave a rule, were not available again |
| Tempo's `traces_spanmetrics_size_total` | **Not built.** A batch has no encoded size, so a rule would have to encode each span again |

The comparison ran the connectors as libraries, and the imported rules on the reference evaluator.

## Warnings instead of omissions

[The first importer](upstream-sampling-and-import.md#import) omitted each rule that a preceding processor might affect. The OpenTelemetry Demo renames spans before its connector, so it got no rule, and exit status 0.
The bounds of each processor's effect remain, and now select the warnings.

## Finding the configuration

Charts and operators each have their own path to it, and umbrella charts and deployment tools add more. So the importer takes any mapping with a map of `connectors` or `processors`, also inside a string.

## Edges to databases

Such an edge is one client span, and any other a server span with its parent. Both belong to one series, and so to one rule, whose labels must depend on the kind.
`replace` and `concat` can imitate a condition for a text, but not for the duration. The function `when` does both. An edge to another virtual node needs to know that a span has no child, which no field says.

In `examples/tempo.yaml` these edges cost about 0.7 µs per span, and 2 bytes per tuple. `BenchmarkSteps` went from 526 to 627 ns to project, and from 1,221 to 1,506 for each of the two joins (medians of three simultaneous runs).

## A drop policy beside a baseline

The Collector's drop overrides all policies, and here the highest ratio wins. A baseline of `{}` would therefore undo every drop.

| Option | Result |
|---|---|
| Convert the baseline to `--sample-ratio` | Exact, but the rule file alone would then store the wrong share |
| Match only root spans that no drop policy matches | Chosen, with a note that names the exact option. It misses a drop that matches only a child, and a trace without a root has the cluster's ratio |

# The series of `count_values` reserved uncounted memory

- **Found by** a developer (a model), who applied an allocation bound to further queries of a test.
- **Symptom.** `count(last_over_time(count_values("v", vector(time()))[40s:1ms]))` killed a node with 2 GiB.
- **Cause.** The engine reserves up to 5,000 samples for each result series of an operator or function, and counts only those that it fills. Any query of many sparse series did that.
  It also counts nothing for a series itself, of which `count_values` can create one per sample.
- **Fix.** The engine's pools return empty slices instead of nothing, so it reserves no samples. It has no option for that, so `go:linkname` sets them.
  A hook charges each distinct series of `count_values`, and the query gets 422 above 256 MiB.
- **Rejected.** Charging the reservations would refuse `sum by` of 12,000 sparse series over a day of minutes.
- **Cost.** A new series grows by copying. An upgrade of Prometheus must keep the names and types of the two pools.
- **Tests.** `TestSparseSeriesReserveNoSamples`, `TestSeriesOfCountValuesAreBounded`.

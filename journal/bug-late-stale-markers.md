# After an interval was shortened, Prometheus added two versions of a rule

**Found by** an independent tester (a model) of the clients and connectors, with `shorter_interval_delays_stale_markers.py`. A sum
was 20 in Prometheus and 5 in Spanfold.

**Cause.** Remote write ended a version's series one of its own intervals after its last window.

**Fix.** They end at the successor's first window if that is earlier, as in PromQL.

**Cost.** None.

**Test.** `TestSeriesEndsAtTheFirstWindowOfShorterInterval`.

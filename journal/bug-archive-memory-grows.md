# Decide's memory grows with the trace retention (open)

- **Found by** a review of the protocol (a model). Its estimate for 14 days at 2M spans/s is 27 GB over all workers, and a pause of 10 to 25 s when a partition loads.
- **Cause:** `refreshArchive` keeps the Bloom filter and page index of every archive object in memory, about 2 bytes per kept trace. Placement does not count them.
- **Failed attempt:** Lookups without the filters, which cost one read per object, as filters on disk would. In one run of `BenchmarkNewTraceAt14Days` on a loaded machine, a new trace took
  42 reads instead of 0.04, and a span 31.6 µs of CPU time instead of 0.23. At 2M spans/s that is 63 cores and 3.5M reads/s, with every page cached.
  Omitting old filters would fold late spans of a kept trace.
- **Test:** `TestArchiveMemoryIsIndependentOfTraceCount`, expected to fail. It measures an open archive object, not a running worker.

# Decide's memory grows with the trace retention (open)

- **Found by** a review of the protocol (a model). Its estimate for 14 days at 2M spans/s is 27 GB over all workers, and a pause of 10 to 25 s when a partition loads.
- **Cause:** `refreshArchive` keeps the Bloom filter and page index of every archive object in memory, about 2 bytes per kept trace. Placement does not count them.
- **No fix has been attempted.** Every new trace is tested against all filters, so filters on disk would cost dozens of reads per trace.
  Omitting old ones would fold late spans of a kept trace.
- **Test:** `TestArchiveMemoryIsIndependentOfTraceCount`, expected to fail. It measures an open archive object, not a running worker.

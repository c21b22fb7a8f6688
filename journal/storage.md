# Object storage and retention

**Upload needs no cursor.** An object is immutable and its name never returns to the catalog, so every attempt writes the
same bytes to the same key, and the commit compares only the object's entry.
Writing blocks straight to the
bucket was rejected, because store, and so sealing, would wait for it. For the same reason decide's archive stays local,
and compaction never reads an uploaded object.

**The bucket is collected by age.** Deleting what the listing had and the catalog lacked let a copy of a cluster delete the
original's objects. Deleting only keys that the cluster's own history names was rejected: both histories name the objects from
before the copy, so a copy with a shorter retention would still delete them. Detecting the copy was rejected too, because
while the original is stopped, a copy cannot be told from a restart. An uploaded object leaves the catalog only by expiry, so
its key now holds its time, and each cluster writes its retention into the bucket as a claim. That also removes a put that takes
effect after its timeout. The cost is that a shortened retention frees the bucket late, unless the operator deletes the claims.

**Exemplars name kept traces only.** Filtering by age in the Prometheus API would have needed a flag in every row, and would
not have covered the native API or remote write. Store evaluates deferred spans without verdicts, so reduce lists the kept ones.

**Lookups.** A lookup used to open the index of every block of its partition: 13,700 blocks at 2M spans/s and 14 days,
against an index cache of 256 MiB. With object storage, every lookup would also have failed during an outage. Decide's
summary already bounds a kept trace by its first time and last cut, so the catalog entry now carries the matching bounds.
Cluster time can step back, so the coordinator remembers its peak. Decide forgets traces that are not kept, so a block
with span-scoped keeps is opened by every lookup until the span retention rewrites it.

**No catalog cache.** Reading one partition's entries keeps a lookup at 42 ms with 438,560 blocks in all. At that rate a
partition's blocks change every 10 s, so a cache by cursor revision would mostly miss. Status took the whole catalog
(2.5 s), and now counts it (71 ms). Search and garbage collection still read all of it; the next step is manifest objects
that hold a past day's entries outside etcd. That read was close to the 3 s timeout of one call, so it now uses pages
at one revision, which took 5.9 s in another noisy run but has no such limit.

**A trace expires whole on read.** Deleting a trace from all its blocks at once would rewrite every block. Readers instead
hide a trace that is past its retention and lacks spans. A trace ID that stays in use for days is exempt, because its
new error spans would otherwise never be readable.

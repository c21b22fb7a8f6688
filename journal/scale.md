# Scale

## Questions that one machine cannot answer

On one 32-core machine the generator takes as much CPU time as the cluster, and all nodes share one disk with about
24 GB free. So it cannot show:

1. Whether throughput grows with machines up to 2M spans/s, and stays there for 15 minutes with the default lateness.
   That needs about 55 cores with the generators, and 200 GB of disk.
2. Whether 10M groups per minute keep up for 15 minutes with the default lateness (about 26 GB of disk).
3. Whether acknowledged spans survive the power loss or destruction of one machine while the rest go on.

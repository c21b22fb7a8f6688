# The medium size

## The questions

Written before the run. One 32-core machine carries a tenth of these collectors, so it cannot show what grows with collectors times partitions.

1. With combiners, do 1,500 collectors and 60 workers at 5M spans/s settle as soon as the brief's size, and cost no more per span? Release 0.4.0 took 32 s per flush and 28% more.
2. Do 60 collectors carry the same traffic without refusals, now that they use all their cores?
3. What does a flush wait for at this size, and do a killed worker, a slow one, a drained one and a lost zone still meet their targets?

The smallest cluster that answers them has the 60 workers of the target, and leaves the collectors of two zones enough cores for all traffic.

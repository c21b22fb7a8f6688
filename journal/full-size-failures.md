# The brief's size with failures

## The questions

Written before the runs. One 32-core machine carries a quarter of the collectors, and a tenth of a partition's open spans.

1. With heartbeats, following, one reducer assignment and the flow-control window, do 600 collectors at 2M spans/s keep settling through a killed worker, 20 killed collectors and a lost zone, with exact results?
   Eight partitions of 42M spans must load at once over a network, which only separate machines show.
2. What does a flush wait for now, and what do alert queries cost at that size?

The smallest cluster that answers them is that of [release 0.4.0](full-size-0.4.0.md), with two more generators and a query node: 51 machines with 276 cores.

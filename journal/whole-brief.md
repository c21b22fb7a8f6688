# The whole brief at once

## The question

Does a cluster of 600 collectors in three zones hold 2M spans/s with TLS, default settings and exact results, through the
reference user's failures? One 32-core machine cannot answer that. The cluster needs about 30 cores, the generators 17, and
45 minutes of data about 300 GB. Cutting off a zone and destroying a machine need separate machines.

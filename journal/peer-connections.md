# Reusing the connections between nodes

## Problem

A profile with TLS and 24 partitions on 3 workers, 6 collectors and 20,000 spans/s, gave **12% of the collectors' CPU time and 24% of the workers' to TLS handshakes** between nodes.

A connection carries one call at a time, and a node kept at most 4 idle connections to each other node. A commit wakes all partitions of a worker together, so each makes its call to the
same collector at once. A reduce likewise asks all partitions at once. Every call beyond the fourth opened a connection, and closed it.

The default benchmark hides that: it has no TLS, and 2 partitions per worker.

## Change

A node keeps up to 64. The most recently used one is taken first, and one that is idle for 30 s is closed, so the number follows the recent concurrency and not the limit.

TLS session resumption was not tried. It would keep the key exchange, which is about half of a handshake.

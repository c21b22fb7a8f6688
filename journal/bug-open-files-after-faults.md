# More open files after the faults than before

**Fixed:** idle connections of a node that makes no more calls. **Explained:** the rest was in use.

Two of four seeded fault runs with `-interfaces` ended above their bound on a worker's open files: 78 against 72, and 112 against 93. The results were exact.
Listing each socket with its last activity in a repeated run (106 against 96, from 77) showed two causes.

| Sockets of the worker | Before | After | Cause |
|---|---|---|---|
| From collectors | 6, in use | 9, idle for 160 s | Expired connections were closed only when the node's next call ended. A collector without traffic makes none |
| From and to workers | 28, in use | 57, in use | The test's searches called a worker once per block, up to 8 at a time, and the first measurement precedes the first block |

A timer now closes the expired connections (`TestIdleConnectionsCloseWithoutFurtherCalls`).

**Wrong guesses:** a slow disk, and connections whose reset was lost in a network partition. Keepalive probes end those.

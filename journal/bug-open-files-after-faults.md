# More open files after the faults than before

**Fixed:** idle connections of a node that makes no more calls. **Explained:** the rest was in use by the test's searches.

Two of four seeded fault runs with `-interfaces` ended above their bound on a worker's open files: 78 against 72, and 112 against 93. The results were exact.
Listing each socket with its last activity in a repeated run (106 against 96, from 77) showed two causes.

| Sockets of the worker | Before | After | Cause |
|---|---|---|---|
| From collectors | 6, in use | 9, idle for 160 s | Expired connections were closed only when the node's next call ended. A collector without traffic makes none |
| From and to workers | 28, in use | 57, in use | The test's searches called a worker once per block, up to 8 at a time, and the first measurement precedes the first block |

A timer now closes the expired connections (`TestIdleConnectionsCloseWithoutFurtherCalls`).

**Wrong guesses:** a slow disk, and connections whose reset was lost in a network partition. Keepalive probes end those.

## After the timer

Seed 4 still failed, with 147 open files against a bound of 108, from 87. Its results were exact. The test searched throughout its last measurement, whereas its first precedes the blocks.

| Experiment | A worker's open files |
|---|---|
| The same test with only a clock step and two pauses | From about 95 when the first fault began to about 145, which lasted while the searches did. The growth was in connections on the nodes' own port |
| Another cluster without any fault: before searches; during them; 68 s after the last, and after the traffic | 51 to 58; 67 to 74; 41 to 51 |

So the bound compared two different loads. The test now ends its reads before that measurement, and the bound is unchanged. One run of seed 4 then passed, with 142 against a bound of 142, from 114.

That baseline still included reads, which made the check looser. Now neither measurement includes them, and seeds 2 and 4 passed, with 52 open files after 62, and 129 after 110.
The test no longer bounds the connections of running searches, and its reads begin only after the first hold.

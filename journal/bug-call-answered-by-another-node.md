# A call is answered by another node than the intended one

**Found by** an independent tester (a model) of the operator's tools, with `reused_address_discards_intact_objects` and `stale_dns_pins_wrong_node`.

**Symptoms.**

- Lost data. Worker w1 is down with an intact disk, and a spare listens at its address. Then w0 loses its disk. `node remove w0 --disk-lost` reported
  13 objects as lost, and after `--accept-data-loss` the cluster discarded them, although w1 had their copies.
- A stall without end. Two nodes with host names exchange their IP addresses, as pods can in a rollout, and DNS follows 10 s later.
  Both counted as down from then on, or sealing stopped.

**Cause.** A call named only an address. Polls, appends, stream reads and writes of copies checked their recipient in the handler, and the other methods did not,
so the spare's list of copies counted as w1's. A handler's refusal was also an answer: its connection returned to the pool, and was never idle
long enough for the host name to be resolved again.

**Fix.** The target of every call is a node ID and an address, and each frame has a hash of that ID. Another node runs no handler. The caller closes the
connection and returns the error of an unreachable node. The pool and the broken links are kept by target, so failed calls to a stopped node do not count
against the node that has its address. A target without an ID reaches no node, also in the simulation.

**Cost.** Wire version 7, and 8 bytes per frame. While another node has the address, each call opens a new connection.

**Tests.** `TestInventoryIgnoresAnotherNodeAtHolderAddress` and `TestCallToAnotherNodeReachesNoHandlerAndClosesConnection`.

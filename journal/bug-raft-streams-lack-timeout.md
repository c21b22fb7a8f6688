# The quorum returns late after a network partition

**Open.** An independent tester (a model) found it on real processes.

One meta node was cut off for 62 s, and a second one restarted 10 s into that. The first is removed from the voters only after 30 s, so the quorum was lost, as documented.
The cluster was healthy 51 and 57 s after the partition's end, in two runs.

**Cause.** etcd 3.7.4 means to read its Raft streams with a timeout of 5 s. `NewTimeoutTransport` sets that in the transport's `Dial`, which Go ignores because `DialContext` is set too.
So the streams outlive a partition, and wait for the kernel's next retransmission, whose interval doubles up to 120 s. `ss` showed 39 to 41 s left on those timers, and a goroutine dump showed readers that had waited for a minute.
A member that has been removed is not affected, because it joins again with a new server.

**Not built.** `TCP_USER_TIMEOUT` on the peer port would end the streams. etcd has no option for it, so the member would have to serve that port itself, as it does the client port.

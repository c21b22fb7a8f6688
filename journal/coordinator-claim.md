# One worker at a time tries to replace the coordinator

**Met** in the simulator: a stall of the coordinator adds no polls, against 28 per collector with 18 workers before. [The large size](large-size.md) has the result on real machines.

## The problem

With 3,000 collectors and 120 workers, a zone's return never ended: live nodes failed their heartbeats, connections timed out, and no window had settled after 160 s.
The workers' sockets grew from 168,000 to 920,000, and polls took 200 MB/s between zones.

A profile of an ordinary worker showed it running the coordinator's tick. Every worker whose timeout had expired polled all nodes, and only then tried the compare-and-swap.
The logs have 861 such attempts in 5 minutes, up to 112 of them within 10 s. Each opened two TLS connections to each of 3,120 nodes. That delayed the winner's next tick beyond the timeout of 5 s, which started the next round.
It is a reaction to slowness that adds work, in proportion to workers times nodes. With 24 workers and 600 collectors it was 25 times smaller, and went unnoticed.

## Options

| Option | Result |
|---|---|
| A further delay for each successor | The 120th would wait 90 s, so a zone's failure could hold up the election for 30 s. A slow first tick would still start the next candidates |
| Write the coordinator's record with only a new leader | Its revision means "a cut was committed" to rule changes, exports and the detection of lost writes |
| A lease | The design has none, and etcd extends leases at its own elections |
| **A claim in a key of its own** | Chosen. It costs one read and one commit per takeover, and safety still rests only on the tick's compare-and-swap |

The timeout also grows by 3 ms per node while the coordinator's heartbeats are not known to fail, to 14 s at the large size, where a takeover costs 6,240 handshakes.
A dead coordinator is still replaced after 1.5 s.

# The version gate

| Target | Result |
|---|---|
| Nodes are upgraded one at a time under load, and can go back until a finalization | Met with two real executables, 5 nodes and 500 spans/s: 9 restarts, 4 of them after SIGKILL, and no violation |
| A node that is too old or too new is refused with a reason, also beside 0.4.0 | Met. Checked by hand with the executable of 0.4.0, in both directions |
| A rolling upgrade at full size, and its effect on the settling time | Not measured |

## The problem

Every release changed the wire version, and a node closed a connection of another one. So each upgrade stopped all nodes, and a mixed cluster logged `EOF`.

## Decisions

**One number for all formats.** A number per format would allow finer upgrades, but multiplies the combinations to test. Each format keeps its own version byte, and the cluster version selects which one is written.

**One condition for all registrations.** A finalization must not miss an old node that registers meanwhile. Comparing each node's record needs 624 conditions at the reference size, and etcd allows 512 here.
So each registration also rewrites one key, without a condition on it, and the finalization compares that key. Registrations do not conflict with each other.

**The frame stays.** Negotiating a wire version per connection was not built. Bodies are selected by the active version, which a node learns within a tick, and every node reads both forms before any writes the new one.

**Detecting a running 0.4.0.** The options were:

| Evidence | Why not |
|---|---|
| A node record without versions | A stopped node has one too |
| The old coordinator's record advances | It delays every start by 3 s, and misses collectors |
| A connection ends with EOF | So does one through a proxy without a backend, which would refuse a correct upgrade |
| An answer to a frame of version 7, with this cluster's and that node's ID | Chosen. Releases up to 0.3.0 are not detected |

**Stopping a 0.4.0 that starts later.** The first guess was that the metadata's format version suffices. With the real executable, a worker logged it, but only after it had registered, and a collector logged `joined the cluster`.
Release 0.4.0 reads the coordinator's record before registering only if its directory has another metadata ID. So the gate appends a suffix to the stored ID, which later releases strip.
The old node then never registers, and logs the format version every 15 s. Making the settings differ would have made it exit, but with a wrong reason.

## The test

The build tag `nextversion` supports version 2, in which decide's log has a further field. `TestRollingUpgradeUnderLoadIsExact` runs the old executable's `inspect` on a worker's directory:
it reads every log before the finalization, and refuses some after it. The test takes 75 to 100 s. Its traffic is sent in parts until the last step has ended, because a fixed duration would end too early on a slow machine.

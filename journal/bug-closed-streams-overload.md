# Closed streams with a backlog overloaded all workers

**Probably fixed, by one observation.** Found in [the second medium-size run](medium-size.md).

## What happened

The metadata had [no quorum](bug-etcd-commit-deadlock.md) for 4 minutes, and nearly all 1,500 collectors were restarted meanwhile. Their streams were then closed, with about 90 s of traffic that decide had not read.
In the next 4 minutes decide advanced by 2 cuts. Most workers had 8 to 10 of their 12 GiB, and the collectors refused spans.

## Cause

One worker serves a closed stream's digests to all partitions. If that call failed, a partition's own worker read the stream, and a timeout of 3 s counted as a failure.
With a backlog, nearly every first call timed out, so each of 60 workers read nearly every stream, which made the next calls time out too. One worker was loading 933 streams at once, and had 5,362 calls waiting for those, whose callers had left.
That is a reaction to slowness which adds work. It needs many streams, so no small test showed it.

## Fix

A timeout now ends the attempt, and the retry finds the server's cache. A refused connection or failed heartbeats still lead to the local read (`TestPartitionReadsAClosedStreamItselfOnlyIfItsServerHasFailed`).

All workers were restarted with that change. Decide was current after 2 minutes, and every step after 4. The restart also removed the waiting calls, and a restart without the change was not tried, so this does not separate the two.

Waiting calls are now [bounded, and the scenario is simulated](zone-loss-at-scale.md#waiting-calls).

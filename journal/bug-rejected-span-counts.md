# Rejected spans counted twice, or under no name

**Found by** two independent testers (models), of durability and of clients' histories: `hedge_doubles_rejected_spans`, `slow_peer_counts_rejection_twice`. A review (by a model) found the second part.

**Symptoms.** Ten late spans, sent once while a peer was slow, were counted and stored 20 times. Once 256 services had ever had a rejection, status listed each new one under `(other)`.

**Causes.** A hedge repeats a record, and decide deduplicated only admitted spans, because a rejected one has no open window to hold its identity. No service's name ever expired.

**Fix.** Decide keeps a rejected span's identity with the next window, and looks for it in all open ones. Its hash is inverted, so a span that is too early now and admitted later still counts.
No window closes while a hedge's other stream is unread. A new service replaces the least recent one that has had no rejection for 10 minutes, whose count moves to `(other)`.

Rejected on paper: flagging the repeated record, which is the only copy if the first stream fails.

**Cost.** A rejected span takes the memory of an admitted one, and one lookup per open window. A client's own repeat within the lateness now counts once too.

**Tests.** `TestHedgedAppendCountsARejectedSpanOnce`, `TestNewServiceReplacesIdleOne`.

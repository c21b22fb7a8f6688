# The last running worker reported every node as down

**Found by** an independent tester (a model) of the clients and alerts, with `last_worker_keeps_resigning`.

**Symptom.** With two of three workers dead, status and the metrics showed all healthy nodes as down in 80 of 90 samples. Their alert advises a removal.

**Cause.** A coordinator that reaches no other worker resigns for 15 s, and dropped its reports. No other worker took over.

**Fix.** It keeps the reports of its last poll, so they are up to 15 s old in that state. Not resigning was rejected: the other workers may be running behind a partition.
Polling without a commit was rejected too, because nodes take a poll's time for the current one.

**Test.** `TestLastWorkerReportsWhichNodesAreLive`.

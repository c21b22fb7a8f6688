# Status stayed redundant for one poll after a node had failed

**Found by** an independent tester (a model) of the core, on real processes. Release 0.3.0 has it too.

**Symptom.** Status said `Redundant: true` for up to 1 s after SIGKILL, and for 2.5 s after SIGSTOP. A script that waited for that
line before each disk replacement, as the runbook says, emptied a second disk at once and destroyed both copies of some objects.

**Cause.** Status derived `redundant` from the coordinator's reports of its previous poll, which precedes the request.

**Fix.** If everything else says redundant, the node that serves the status or the metrics asks every node for its process, and
requires the registered incarnation (`internal/query/status_probe.go`). Otherwise `redundant` is false, and a problem names the node.
The probes bypass the link monitor, so they do not affect which node the coordinator excludes. Readiness checks and node removal
do not use `redundant`, and send no probes. `live` still describes the previous poll. No format or message changed.

Waiting for a poll that began after the request was rejected without being built: it adds 1 to 2 s to every status request.

**Cost.** One small call per node for each status request or scrape of the cluster's metrics, 64 at a time, while the cluster is redundant.
A request just after a node has paused takes 1.5 s. A query node that cannot reach some node says not redundant.

**Test.** `TestStatusIsNotRedundantImmediatelyAfterNodeFailure` in `test/simulation`.

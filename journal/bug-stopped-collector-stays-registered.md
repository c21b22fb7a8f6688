# A cleanly stopped collector kept the cluster not redundant

**Found by** a reviewer (a model), who sent SIGTERM to a collector as an autoscaler does.

**Symptom.** Status said that acknowledged data was at risk until an operator removed the node, so its alert hid real losses.

**Cause.** Nothing deleted a node's record, and `redundant` needs every registered node.

**Fix.** A collector without the worker and meta roles deletes its record once no open stream names it. Other collectors replace
their closed streams with the same peer within a second, so it closes those too, before and after the deletion.

**Failed attempt.** At first every collector deregistered. With none left, the coordinator records no outage, and the floor passes
the spans that clients are retrying. The deletion now compares another running collector's record, so the last one stays.

**Cost.** No record tells such a collector from a mistyped ID, because those would accumulate in an autoscaled group. So `node remove` succeeds for both, and says that it removed nothing. The API answers 404.

**Tests.** `TestClusterIsRedundantWithoutCleanlyStoppedCollector`, `TestCleanStopOfAllCollectorsIsAnOutage`.

# A query node without polls backdated a rule change

- **Found by** an independent tester (a model) of earlier clock fixes, with `new_query_node_backdates_rule_change`. Release 0.3.0 has it too.
- **Symptom:** the workers stopped before two polls had reached a new query node. A rule that was removed there 70 s later, with `--activate-after=60s`, had 0 of 150 spans in three windows.
- **Cause:** without two polls, `ReadCurrentTime` took the coordinator's record to be fresh.
- **Fix:** the node's wall clock gives the record's age, up to the process's uptime.
- **Cost:** a node without polls whose clock is ahead delays a change by up to its uptime, normally 2 s. If its clock is behind, nothing else tells it the age.
- **Test:** `TestCurrentTimeAdvancesWithoutPolls`.

# A new member at a vacated address counted as removed

- **Found by** an independent tester (a model) of the operator's tools, with `new_member_at_vacated_address`.
- **Symptom:** a meta node moved while a new one started at its old address. In 3 of about 20 attempts, status stayed not redundant until the new one restarted.
- **Cause:** the moved node's removal of that address and the leader's admission of the new node had the same version, so each member kept the one that it saw first.
- **Fix:** at equal versions, a member wins over the removal of another node.
- **Test:** `TestConcurrentMoveAndAdmissionKeepNewMember`.

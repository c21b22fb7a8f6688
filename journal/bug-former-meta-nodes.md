# Nodes that had given up the meta role prevented the next start

**Found by** an independent tester (a model) of the operator's tools, with `former_meta_nodes_prevent_start`.

**Symptom.** The meta role was moved off two hosts, which kept running as workers. After a restart of all nodes there was no quorum, and the
log advised removing those workers with `--disk-lost`.

**Cause.** Only `node remove` took a member out of the roster, and a recovery waits for every member but one.

**Fix.** A node without the meta role removes its own member once it has registered, which proves that the others have a quorum. Without
a quorum it removes nothing, because its log may hold the last write, and the waiting members now ask for its start "with the meta role".

**Cost.** One metadata read and one control request at each start of a node without the meta role.

**Test.** `TestMembershipFollowsMetaRole`.

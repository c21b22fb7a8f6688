# A meta node that was refused for a duplicate ID stayed a member

**Found by** an independent tester (a model) of the metadata fixes, with `duplicate_id_stays_meta_member`.

**Symptom.** A new meta node with the `--id` of a running collector joined the quorum, and then exited. The cluster was no longer redundant.

**Cause.** The trial registration before a member's admission calls the process that has the ID. That call had no cluster ID yet, so it was
refused, and the process counted as stopped.

**Fix.** The trial makes its calls with the ID of the cluster whose metadata it reads. It has no cost.

**Test.** `TestRefusedNodeDoesNotBecomeMember`, with a duplicate `--id`.
Its first version also showed that a new meta node with a role listed twice in `--roles` took its own port for one in use. That is fixed too.

# A forwarded span had two statuses

**Found by** an independent tester (a model) of the clients and connectors, with `forwarded_status_has_duplicate_keys.py`. Readers
took another cluster's `complete`.

**Cause.** Forwarding only appended its attributes.

**Fix.** It first deletes the five keys that it sets.

**Cost.** One substring search for each span.

**Test.** `TestForwardedStatusReplacesThatOfAnotherCluster`.

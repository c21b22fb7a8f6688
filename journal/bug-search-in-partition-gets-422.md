# A search during a network partition got 422

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** A query node that could reach no holder of a block answered "shorten the time range" with status 422 after 27 s. Clients do not retry that.
- **Cause:** `checkLimits` took every end of the request's time for the scan's own cost, also if calls had waited in vain.
- **Fix:** A worker reports its own timeout, so a call without an answer is a fault. After one, the time limit gives 503 and names the node. Tag lists and previews share that code.
- **Cost:** A scan that is also too costly gets 503 while a worker is silent.
- **Test:** `TestSearchDuringPartitionIsRetryable`.

# A rate limit restarted the halving of a refused request

**Found by** an independent tester (a model) of the clients and connectors, with `rate_limit_restarts_halving.py`. Remote write
stayed on one window.

**Cause.** The halving's state was the call stack, which the first 429 ended.

**Fix.** The sizes of the next requests outlast an attempt, each answer resets the backoff, and the two requests that confirm a
refusal are retried in place.

**Cost.** None. A failover restarts the halving from the cursor.

**Test.** `TestSplitFinishesBehindRateLimit`.

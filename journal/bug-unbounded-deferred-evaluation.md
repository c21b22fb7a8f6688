# Store evaluated deferred spans without a bound

- **Found by** independent testers (models) of the clients and of the guards, with `first_rule_set_exhausts_memory` and `long_label_request_exhausts_memory`.
- **Symptom.** A first rule set of 40 rules, after 100 s at 500 spans/s, took a worker above 1.5 GiB after each restart. No window sealed.
- **Cause.** Store limited its compressed input, but evaluated all of it into one table. Reduce checked its table only between records.
- **Fix.** An aggregator stops at a size, and returns the remaining rows. Reduce defers those beyond 256 MiB. Store saves those beyond 64 MiB, and continues in the next tick, oldest window first.
  The watermarks do not cover such a remainder, so a window with a loss, whose audit cannot balance, now waits for it explicitly.
- **Cost.** A partition of store writes at most about 64 MiB of residuals per second, and rewrites the unevaluated part of one object with each commit.
- **Tests.** `TestStoreDividesDeferredSpansAmongOutputs` in `test/simulation`, `TestFullAggregatorReturnsRemainingRows` and `TestWindowWithLossWaitsForDeferredSpans`.

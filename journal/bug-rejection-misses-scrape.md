# About 1% of isolated rejections fired no alert

**Found by** an independent tester (a model) of the clients and connectors, with `rejected_span_misses_alert.py`.

**Cause.** An event counted for 59 to 60 s, less than the scrape interval.

**Fix.** In metrics, a key's last events count for 10 s longer. Raw budgets still use one minute.

**Rejected.** The first fix let such keys count toward the 256 names, and the script then missed 69 services.

**Cost.** For those 10 s, a scrape can name more than 256 services.

**Test.** `TestEventJustAfterOneScrapeIsInTheNext`.

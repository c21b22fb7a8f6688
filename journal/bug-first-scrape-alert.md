# `SpanfoldNoCoordinator` fired when scraping began

**Found by** an independent tester (a model) of the clients and connectors, with `first_scrape_fires_no_coordinator.py`.

**Cause.** A change needs two scrapes of the coordinator, which take up to 2 minutes, and the alert waited for one.

**Fix.** A coordinator with only its first sample counts as advancing. The range is 30 s shorter and the wait 30 s longer.

**Cost.** None.

**Test.** A case in deploy/monitoring/alerts.test.yaml.

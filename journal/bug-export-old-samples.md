# Remote write stopped at a sample that was too old

**Found by** a review (by a model) of the open issues. After an outage of about 49 minutes, no newer window reached a default
Prometheus.

**Cause.** That refusal was retried without limit, so that an operator could make the receiver accept it.

**Fix.** After the same confirmation as for invalid data, the window's samples of that type are skipped, and the window counts as
expired. Samples from the future are still retried.

**Cost.** `out_of_order_time_window` must now be set before the outage ends. A window that crosses the limit while it is sent
arrives in part.

**Test.** `TestRemoteWriteSkipsOnlyTheWindowsThatAreTooOld`, `TestOldSamplesAreSkippedByType`.

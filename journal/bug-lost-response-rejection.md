# A lost response made delivered samples count as rejected

**Found by** an independent tester (a model) of the clients and connectors, with `lost_response_reports_rejection.py`.

**Cause.** Only a new delivery, not a retry within one, expected duplicates.

**Fix.** Every failed request marks its delivery as a retry.

**Cost.** None.

**Test.** `TestDuplicateAfterRetryWithinDeliveryIsNotReported`.

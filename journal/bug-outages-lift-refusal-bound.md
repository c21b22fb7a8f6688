# Recurring outages let one refusing collector stop all sealing

**Found by** a developer (a model), by reading, and reproduced in a unit test.

**Symptom.** One collector refuses an old window throughout, and the others are unavailable for 3 s every 5 minutes. After 4 hours no window had closed, instead of all but the last 45 minutes.

**Cause.** During an outage, a refusal restarted the lateness of every open window, however old. That is right for windows that the outage itself has aged.

**Fix.** The bound applies during outages too, and there counts only time of service. With 64 listed interruptions, which hide that time, it subtracts only the ongoing outage.

**Cost.** A span that a collector has refused for 35 minutes of service is rejected once its window closes, as it is without outages.

**Test.** `TestRecurringOutagesDoNotLiftTheBoundOnRefusals`.

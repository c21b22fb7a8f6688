# After 16 refused groups, remote write skipped valid samples

**Found by** a review (by a model) of the journal. Prometheus rolls a refused request back, so up to 2,000 valid samples went with
it.

**Cause.** Isolation was bounded, because all other rules waited for it.

**Fix.** At 16 groups, the cursor hands the rest of the rule to its own lane, which isolates without a bound. The bound remains
for Mimir's series limit, on the assumption that Mimir stores the valid samples. No running Mimir has confirmed that.

**Cost.** Such a rule costs 4 to 24 requests for each refused group, and the end time gauges do not cover it.

**Test.** `TestRefusedGroupsCostNoOtherSample`.

# A search named a root by the order of arrival

**Found by** an independent tester (a model), who compared two clusters on two captures, with and without the [new order of a trace's spans](bug-team-side-channels.md), and then read the code.

The 1,602 lookups had equal spans, and three metrics queries equal series. Searches listed the spans of a spanset in another order, and so other ones if `spss` truncated them. That order was never defined.

**Problem.** A search result named the first stored root. If a trace has several, that now depended on their arrival. It could also differ from the root that `trace:rootName` had matched.

**Fix.** The result uses the same preference as queries and rules.

**Test.** `TestSummaryNamesPreferredRootInAnyOrderOfArrival`.

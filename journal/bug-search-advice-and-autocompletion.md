# A search error advised another query, and autocompletion dropped finished conditions

**Found by** a review of Grafana's requests, and reproduced by an independent tester (a model).

**How it showed:** `{name="root"} && {name="child"}` was refused with the advice to use one pair of braces, which finds no trace.
`{} | count() > 2` advised a function that a search refuses. The values of `name` for `{resource.service.name="a" && name=}` included other services' names.

**Cause:** searches used the rule parser's messages. The tag endpoints ignored all of an invalid `q`.

**Fix:** `traceql.ParseSearch` refuses anything after the filter, and only `||`, which has an equivalent, gets a rewrite.
`traceql.RepairFilter` replaces each invalid condition with `true`. A query with several filters is still ignored, because the edited one is unknown.

**Tests:** `TestFilterErrorsAdviseOnlyEquivalentRewrites`, `TestRepairFilterKeepsFinishedConditions`, and the tag values in test/clients/tempo.

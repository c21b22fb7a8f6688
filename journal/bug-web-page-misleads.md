# The web page showed wrong or old values as current

**Found by** an independent tester (a model) of the web page, in Chromium, and by a review of earlier issues.

| How it showed | Cause | Fix |
|---|---|---|
| NaN after a rule's quantile changed; 99 ms drawn as a count of 100M after a histogram | One quantile and one unit for all versions | Each version shows its nearest quantile; one chart per unit |
| The slowest route was absent from a p99 chart | `top` ranked by the last written quantile | The page sends the new parameter `quantile` |
| A recovered service came first, and its chart ended at its last error | Order and axis ignored the time | Old groups are marked and sorted last; the axis covers the range |
| "Data is safe" and "ended 20 s ago" remained after the cluster stopped | A failure left them in place | They are removed, and the error has the time of the last response |
| A folded trace stayed `pending`; submitting the same ID did nothing; the rule list never refreshed | 404 counted as a failed refresh; no `hashchange` event; one load | The page shows the reason, reloads, and refreshes |
| The largest of 1,201 groups was not in the table | `newest` truncates by label | Top rows that are provably their group's newest are added |
| Labels that differ in white space looked equal; warnings had escape sequences; large integers and infinities were misordered | Lossy conversions | Quoting, decoding and exact comparison |
| A token without the read scope locked the tab | Only 401 caused the prompt | So does 403 |

**Cost:** an open rule list makes two small requests every 10 s, and one for the usage every 5 minutes.

**Tests:** `TestPagePresentsResponses` in test/clients/web, and `TestRankedQuantileIsNearestToTarget`.

# Case folding made one rule take 25 s to parse

- **Found by** an independent tester (a model) of the pipeline, with `folded_regexp_stalls_rule_loading`.
- **Symptom.** After one apply of 12 KB, other teams' applies took up to 91 s, and results queries timed out.
- **Cause.** With `(?i)`, package regexp/syntax visits each character of each range. The budgets counted only the result, and nodes parse stored rules again and again.
- **Fix.** The ranges' widths are counted from the text, and limited before parsing, in rules, searches and PromQL. Stored rules are exempt, and are parsed without that folding.
- **Cost.** A new limit, about 30 ranges over all alphabets per expression. A node still pays once to compile such a rule of an earlier release.
- **Tests.** `TestCostlyCaseFoldingIsRefused` and `TestStoredCaseFoldingStaysLoadable`.

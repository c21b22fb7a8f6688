# Deep PromQL queries outlived their timeout

**Found by** an independent tester (a model) of the query interfaces, with `nested_query_ignores_timeout` and `format_query_ignores_timeout`.

**Symptom.** A selector in 120,000 parentheses held a slot for 92 s. Formatting 30,000 operands did not end. Eight such requests blocked a node's dashboards and alerts.

**Cause.** The parser is quadratic in the depth of the AST, the formatter cubic, and neither takes a context.

**Fix.** The lexer bounds the depth first: 1,024 levels, or 128 for `format_query`. Counting parentheses alone would miss `a+a+...` and chained subqueries. Deeper queries are now refused.

**Test.** `TestDeepQueriesAreRefusedBeforeParsing`.

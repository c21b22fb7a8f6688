# A label with the text "nil" was confused with a missing one

**Found by** an independent tester (a model), with a service named `nil` beside spans without a service.

**Symptom.** An ad hoc metric returned two series with equal labels, and arithmetic paired both with the same operand: counts of 3 and 2, each multiplied by itself, gave 6 and 4.
The web page listed the service as "(no service)", and linked to other traces. That link also missed the spans whose service name is empty.

**Cause.** Grafana expects the text `nil` for a missing label, and that text was the label's whole identity.

**Fix.** A label records whether it is missing, and the API adds `"missing": true`, which Grafana ignores. `spanfold search` quotes the text. Tests: `TestArithmeticDistinguishesMissingLabelFromTextNil` and `checkServiceNamedNil`.

The same run found smaller faults of the page, whose tests are in `search_input_test.go`:

- Any status 404 for a trace, such as a proxy's, was shown as "not stored. This is normal for a healthy trace".
- The search took a brace in a string, as in `name = "GET /{id}"`, for that of a filter, and refused a trace ID without its leading zeros.
- It suggested thousands of nanosecond counts for a duration, and a number twice if spans had it as an integer and as a float.

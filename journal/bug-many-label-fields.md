# One span under 100,000 label fields exhausts a node's memory (open)

- **Found by** an independent tester (a model) of the pipeline's limits, with `many_label_fields_exhaust_memory`.
- **Symptom.** Under 1,000 rules with 100 fields in `by`, a span with 100 attributes of 4,000 bytes kills each node of 1.5 GiB that reduces it.
- **Cause.** The limits allow 400 MB of labels per span. Reduce holds several copies, and checks its budget only between spans.
- **No fix was attempted,** for lack of time. A lower limit would refuse ordinary large rule sets. Reduce would have to divide one span's rules among outputs.
- **Test.** `TestOneSpanStaysWithinMaxBytes`, expected to fail, at a fiftieth of that size.

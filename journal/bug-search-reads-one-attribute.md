# A search on two span attributes and an event found nothing

**Found by** an independent tester (a model) of the query interfaces, with `search_reads_one_span_attribute`.

**Symptom.** A filter on two span attributes and an event, link or status message returned no trace and no warning. Tag lists and previews were wrong too. Release 0.2.0 was right.

**Cause.** For such a row, a scan restores the whole span from the selected columns. No scan selects the column with the attributes' order. `unpackOrder` left every
position 0 without it, so the span had several copies of its first attribute. The existing comparison with rule evaluation read only one attribute key.

**Fix.** Without an order, the attributes are restored in column order. Selecting the order column would not work, because its indexes refer to all attributes of the span.
Repeated keys, whose order matters, have another column. The fix costs nothing, and stored data was never wrong.

**Test.** `TestScansEqualReferenceForRandomFilters` compares searches, tag keys, tag values and previews with the reference evaluator, for 300 seeded filters over all scopes.

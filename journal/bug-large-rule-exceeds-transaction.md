# One large rule exceeded a transaction

**Found by** an independent tester (a model) of [large rule sets](large-rule-sets.md), while raising the limit in `TestLimits`.

**Symptom.** A set within 16 MiB passed `rules diff`, and its apply then failed with etcd's "received message larger than max".

**Cause.** Each recording rule's definition is also one key. The former limit of 1 MiB per set had bounded it, and the batches of such keys.

**Fix.** A diff and an apply refuse a rule that compresses to over 1.25 MiB, and name it. A batch ends before the key that would take it past that size.
`TestLimits` checks both limits at their boundaries.

# A recovery forgot the ratios that had folded spans

Found by an independent tester (a model) on real processes, after the author had suspected it.

A trace within the lowest ratio of all time needs no proof that it is whole. `node recover` loses the latest rules and settings, and with them their ratios. A span that a lost rule had folded
was therefore unknown, and once the loss had ended, a later span of its trace was `complete` by itself, without a root. Only `verified_since` warned of that.

After a loss of metadata the lowest ratio now counts as 0, so a sampled trace needs the proofs of an error trace. Its root's start then shows that it overlaps the loss. The cost is that a sampled trace without a root is `root_missing`.
A trace whose root starts after the loss, although a child ended during it, is still `complete`, with `verified_since`.

`TestSampledTraceNeedsItsRootAfterLossOfMetadata` failed before.

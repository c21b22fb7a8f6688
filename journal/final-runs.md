# The final runs

## The questions

Written before the runs.

1. The brief's size last ran before combiners, long dictionaries and catalog pages. Does it still survive a killed worker and a zone's loss, and which waits keep it from the first table of the targets?
   One machine carries a quarter of its collectors, and a tenth of a partition's open spans. The smallest cluster is the brief's own, for the 12 minutes that fill decide's memory and the two faults.
2. With the archive searched on its holders, and delegates for slow workers: does the large size meet the first table, with a preload that has ended before the traffic, and without an operator?
   Only 144 busy workers on shared hosts have the tail that [its first run](large-size.md) waited for. The workers start first, so that the other machines do not idle during the preload.
3. Does the release's code carry the whole brief, with every fault of the procedure and the catalog of a full retention? The first run had neither the killed collectors, nor the destroyed worker, nor a catalog.

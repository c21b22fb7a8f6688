# The final runs

## The questions

Written before the runs.

1. The brief's size last ran before combiners, long dictionaries and catalog pages. Does it still survive a killed worker and a zone's loss, and which waits keep it from the first table of the targets?
   One machine carries a quarter of its collectors, and a tenth of a partition's open spans. The smallest cluster is the brief's own, for the 12 minutes that fill decide's memory and the two faults.

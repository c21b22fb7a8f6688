# The large size

## The questions

Written before the runs.

1. What grows with 3,000 collectors and 120 workers, apart from the traffic, and where do the first 20 s of a zone's loss go? Does the zone's return now work?
   One machine holds a tenth of those processes. The smallest cluster that answers it has all the nodes, on half of the cores, with a quarter of the traffic.
2. After the fixes for that: does the large size meet its targets at 12M spans/s, with a full catalog, 1,000 alert queries per second, and a zone's loss and return?

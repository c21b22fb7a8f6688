# The cost after columns and the shared commit cycle

The targets were half the CPU time of 3b9bb74 in the fleet shape and 1/1.7 in the dense shape. **Both are missed.**
[The manual](../docs/performance.md#cost) has the method. These are spans per CPU-second, in order of time.

| Commit | Fleet | Fleet, capture | Dense | Wait for the host's CPUs, s |
|---|---|---|---|---|
| 3b9bb74 | 40,657 | 34,984 | 76,961 | 9 |
| ab12710 | 55,550 | 64,394 | 93,840 | 8 |
| 3b9bb74 | 51,852 | 43,689 | 92,558 | 8 |
| ab12710 | 35,324 | 41,313 | 58,424, overloaded | 677 |
| 3b9bb74 | 42,360 | 36,567 | 77,615 | 9 |
| ab12710 | 48,058 | 56,380 | 82,788 | 7 |

The ratios of the medians are 1.13, 1.54 and 1.07. Only the capture's is outside the old commit's range.

## Where the time goes

One kernel profile of the fleet shape at b4a2d98, without profile-guided optimization, at about 16 µs per span in the steady state.

| Step | µs per span | Of which |
|---|---|---|
| Reduce | 4.1 | Decoding twice 1.7, rules 1.5 |
| Validate and parse | 2.8 | 1.3 in a microbenchmark |
| Receive and reply | 2.4 | gunzip 0.75 |
| Log and replicate | 2.1 | |
| Scheduler and garbage collector | 1.4 | |
| Encode the record; store | 1.0; 1.0 | |
| etcd; decide; merge | 0.6; 0.5; 0.45 | |

The prototypes predicted 4.3 µs for the representation, and it takes about 9. Three guesses were wrong. Parsing into codes costs about what S2
and the second scan did, so it halves the bytes and not the time. Each step takes up to twice its microbenchmark's time in a process that wakes every
70 ms with cold caches. And settling before the hold ends decodes each record a second time.

Not tried: encoding the already kept spans in the first pass, validating only new attributes, dictionaries across records, and staggered flushes.

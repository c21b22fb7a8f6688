# Estimates omitted the spans of a release without a stream

Found by an independent tester (a model), after the author had noted that such an estimate is low.

After 5 minutes without a stream, every span is stored. While a sample rule is below the cluster's ratio, a sampled trace may still be unsampled by a span in that stream, so its spans were stored
singly, with the weight 0. With one rule of the ratio 0, that applied to every healthy trace that no rule matched. Once the stream had returned, the response was no longer partial, and counted 0 ± 4 of 400 spans in the simulator, and none of 3,020 on real processes.

| Option | Why not |
|---|---|
| Mark such a range as partial | The values stay wrong, although every span is stored |
| Give each single span the weight 1 | The sampled spans of the same release already represent some of them |
| Store the ratio of the open decision with the span | Chosen. The decision is by the trace's hash, so its inverse is an unbiased weight, whatever the stream changes later |

`TestEstimateCountsSpansReleasedWithoutStream` failed before. On real processes, 2,757 such spans are now estimated as 2,868 ± 198.

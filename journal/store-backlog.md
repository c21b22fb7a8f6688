# Store's cost per span during a backlog

| Target | Result |
|---|---|
| Store costs no more per span when it is behind | **Met** in that no second encoding remains: three profiles during the incident below show no merge of runs. The CPU time per span with and without a backlog was not compared |
| Traces are at most 75 s late when the rate doubles with 100% error traces | **Met**: at most 55, 53 and 44 s, against 104, 84 and 84 s for release 0.4.0 |

## The problem

One commit took up to 96 MiB of outputs. Beyond 56 MiB of decoded spans, `BuildBlock` encoded several sorted runs, and decoded and encoded them again to merge them. A backlog thus doubled the cost per span, and traces were 107 to 213 s late ([limits-0.4.0.md](limits-0.4.0.md)).

## The measurement

Three workers shared one core of an idle AMD EPYC, and three collectors got 260,000 spans/s with 100% error traces for 163 s. Both versions ran at the same time on different cores, three times. The lag of store was sampled every 10 s, and is about 44 s without a backlog.
Release 0.4.0 saturated the core, and its lag was still near its peak at the end. The new version used 0.6 to 0.75 of the core in two runs, and all of it for a while in the third. It also has the other changes since that release. The results were not checked in these runs.

`BuildBlock` still takes 77 to 81% of the workers' CPU time. With 600 collectors, about 15% of that is the growth of buffers that the pool has dropped between two flushes.

## Options

| Option | Verdict |
|---|---|
| One block per run, several in a commit | Forwarding orders blocks by their commit's revision, so it would skip all but one |
| A larger run | It moves the threshold, and costs memory on every worker |
| Distributing spans by trace ID to temporary buckets | Each span is still encoded twice |
| Fewer outputs per commit | **Chosen.** The ratio of decoded to stored bytes is measured on the previous block |
| Several commits for one output | **Chosen too**, because a reducer that catches up writes large outputs. The cursor holds an offset, and the output is read again for each commit |

A run now has 72 MiB, so that one flush of a full partition fits within the estimate's margin. Runs are still merged if several outputs expand a quarter more than the previous block did.

Small batches exposed a second fault: the watermark advanced only with a batch that took all offered outputs, so it stood still until the backlog was empty. Store now remembers the revision of each offered watermark, and takes it once it has passed that revision.

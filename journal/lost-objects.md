# Continuing without lost objects

The first version of `node recover --accept-data-loss` only restarted etcd from an old log. Its test passed four times, because the files
that the old metadata listed had not been deleted yet. In the fifth run one output was gone, and merge waited for it for good. The windows
of the forgotten time also sealed with no mark. Two workers that are lost for good stopped decide in the same way.

| Option | Result |
|---|---|
| Each step skips an input that it cannot read | Rejected on paper. A disk that is only absent would lose data, and six steps would each need the rule. |
| The operator's command deletes the entries | Rejected on paper. `node recover` runs before any worker does, and one transaction cannot hold all deletions. |
| A record of the acceptance, and one task that acts on it | Chosen. It survives crashes, and the steps stay unchanged. |

The coordinator recognizes an old log by the jump in the revision, which the recovery already made so that no object name repeats.

Only a prefix of decide's log is consistent, so a lost log object takes the later ones with it. Decide then reads the unreduced
records again, and counts them twice in the audits of windows that are partial anyway. The simulation also showed that such windows
were called settled, and that a window whose record was lost was not listed. Both now behave like the windows of a backup's gap.

## On a real cluster

`TestLongClusterContinuesWithoutTwoWorkers` destroys two of four workers under load, one of them a meta node. Reading the code for it showed three faults:

- The refusal counted objects by collection, such as "5 log", which tells an operator nothing. It now gives spans, windows and times.
- One loss reached from the first to the last window with lost results. There is now one per range, up to 32, beyond which the closest are joined.
  In the test's first complete run, 6 of the first 11 windows stayed sealed that would have been marked.
- Every pass marked the open windows, even one that only deleted old blocks and results. At 64 objects per partition and second, a large catalog would have extended that loss for minutes.

The test first expected new error traces to be `complete` as soon as windows sealed again. That was wrong: a trace within `--trace-memory` of a loss may
have had spans in it, so it is `incomplete` with `data_loss`. With the defaults, windows stay partial for 10 minutes after the removal, and traces incomplete for 25.

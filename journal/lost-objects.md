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

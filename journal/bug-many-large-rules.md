# More than 32 large rules exhausted a worker

- **Found by** the project on paper, and reproduced by an independent tester (a model) of the guards, with `many_large_rules_exhaust_memory`.
- **Symptom.** With 96 daily rules of high cardinality, a worker exceeded 1.5 GiB after each restart, and nothing sealed.
- **Cause.** One transaction had to seal all large windows of one end, so a partition had at most 32. Further rules, and any number below `--large-rule-bytes`, stayed in shared runs that merge rewrote whole, in memory.
- **Fix.** A commit rewrites about 64 MiB of runs, and ends each run object at about that size. A rewrite of that much spills its largest rules, up to half of its bytes, whatever their size and count.
  If a seal needs more spills than fit in a transaction, or over 1 GiB of runs, earlier commits spill them first.
- **Rejected.** A higher limit overflows the transaction. Never rewriting full objects leaves a distinct set to be merged whole at the seal.
- **Cost.** Those earlier commits take a tick each, and delay the sealing of later windows. A rule below `--large-rule-bytes` can become a large one.
- **Test.** `TestSharedRunsOfManyRulesAreBounded` in `test/simulation`.

# Rule sets grow in etcd without limit (open)

**Found by** a review of the protocol (a model), by reading. **No fix has been attempted**.

- **Rule sets.** An apply only adds keys: 1.4 GB a year at 100 applies of 1,400 rules a day, of a quota of 8 GiB at which the pipeline stops. `rules history` and
  `rules rollback` are documented for every set, so a fix must move old sets to objects, not delete them. `TestReplacedRuleSetsExpire` is expected to fail.

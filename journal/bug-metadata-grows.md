# Rule sets and cursors grow in etcd without limit (open)

**Found by** a review of the protocol (a model), by reading. **No fix has been attempted** for either.

- **Rule sets.** An apply only adds keys: 1.4 GB a year at 100 applies of 1,400 rules a day, of a quota of 8 GiB at which the pipeline stops. `rules history` and
  `rules rollback` are documented for every set, so a fix must move old sets to objects, not delete them. `TestReplacedRuleSetsExpire` is expected to fail.
- **Cursors.** Each lists every unsealed window. Collectors refuse at 4,320 windows only while a stream is missing. If sealing stalls for another reason, and traffic
  is too light to reach the backlog limit, a cursor exceeds etcd's default request limit of 1.5 MiB after about a month of 1-minute windows. The same refusal for every stall would
  also stop a healthy cluster whose lateness spans that many windows. `TestCursorStaysWithinRequestLimit` constructs such a cursor, and is expected to fail.

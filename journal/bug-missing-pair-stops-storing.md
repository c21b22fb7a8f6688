# Two failed nodes of one stream stopped storing for everyone (partly fixed)

**Found by** a review of the protocol (a model), by reading. No run has reached these sizes, before or after the fix.

No window closes while a stream is missing, so decide keeps every span's identity and every log object.

| Symptom | Fix | Test |
|---|---|---|
| At 100M open spans in a partition, about 10 minutes at full rate, nothing more was stored, error traces included | That limit is gone. It bounded no memory, because decide continued. The [refusal for memory](bug-stall-exhausts-worker-memory.md) does | `TestOnlyHiddenErrorsMakeAReleaseUnconfirmed` |
| Each flush added a log object per partition to the catalog: 8,640 a day | Above 256 objects, each commit replaces the newest until that has 4 MiB. The format is unchanged. From an unreleased branch | `TestLogObjectsAreBoundedWhilePairIsMissing` |
| All collectors refuse once the identities fill a worker's memory | **Open, and not attempted:** it needs identities on disk | `TestMissingPairDoesNotStopOtherCollectors`, expected to fail |

**Cost.** Every span is stored raw for longer, until the workers' memory or disks cause refusals. Above 256 log objects, a commit writes up to 4 MiB again,
and that object's traces leave memory together.

**What remains is backpressure.** The missing stream may hold an error of any trace, and a copy of any span, so the workers must keep the spans and identities, and a finite cluster must refuse at some point.
Identities on disk would only move that point. In a run of real processes, the refusal was retryable, ingest resumed when the pair returned, and the results counted exactly the 10,286,793 acknowledged spans.

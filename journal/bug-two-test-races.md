# Two tests that depended on timing

Both failed in a whole CI run and had passed in the one before. The product's responses were correct in both.

| Test | Failure | Cause | Change |
|---|---|---|---|
| `TestReopenBackUpAndRestore` | The continued backup transferred 96 of 96 objects | The first backup was interrupted after 6,000 bytes. Those hold only objects that are built from the logs, and a commit of decide between the two commands renames them. This cause was read from the code, not reproduced on demand | The interruption comes after 60,000 bytes. The assertion is unchanged |
| `TestTempoAPIAndRulePreview` | 0.76 s after a worker was killed, a root was marked `unverified` | A search does not wait for a partition's new worker, by design. The test waited only for the metadata store | It checks the trace counts at once, and the roots once no trace is `unverified` |

Not built: a retry of the summary call. It would make every search wait for a failover, to remove a mark that is true.

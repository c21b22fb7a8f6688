# A costly regular expression outlived its request

- **Found by** independent testers (models) of queries and of the clients, with `regexp_search_blocks_all_searches` and `trace_filter_has_no_timeout`.
- **Symptom.** After one search had timed out, workers kept scanning, and later searches failed. Abandoned lookups with `q` held all lookup slots.
- **Cause.** A scan checked its deadline between row groups, but one match of package regexp can take minutes. The filter of a lookup had no deadline.
- **Fix.** Queries feed a costly match through a reader that checks their deadline. That covers searches and their summaries, tag lists, previews and lookups.
- **Cost.** The filter of a lookup gets 422 after 10 s. A scan whose client has left still runs until its deadline, at most 25 s.
- **Tests.** `TestDeadlineInterruptsOneCostlyMatch`, `TestDeadlineCheckChangesNoResult` and `TestFilterEndsWithItsRequest`.

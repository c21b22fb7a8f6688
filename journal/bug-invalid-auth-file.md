# An invalid auth file kept removed tokens valid

- **Found by** a review of [the security design](security.md).
- **Symptom:** an edit by hand that removed a token and also made the file invalid revoked nothing. The node only logged an error. The same held for a copy that the node could not read.
- **Cause:** the node kept the whole last valid file, so that a typo would not become 401 for every service. SDKs drop those spans.
- **Fix:** it keeps only the previous scopes that the text still lists in the entry of the token's hash, outside of comments. So a typo affects at most its own entry, and an invalid file grants nothing.
  A request that needs another scope gets 503, which SDKs retry, because a truncated file and a removal can have the same bytes.
  A file that was modified in the last second may be a copy in progress, and changes nothing yet.
- **A regression,** found by an independent tester (a model) of this fix: any typo refused the tokens whose scopes are a YAML alias, and all those of a UTF-16 file. An entry with an alias now keeps
  the previous scopes that occur anywhere in the text. A missing file also went unnoticed while its directory kept changing (`TestMissingAuthFileAppliesInBusyDirectory`).
- **Cost:** a file that stays truncated, missing or unreadable refuses the tokens that it does not show, and SDKs drop their spans once their retries end. `SpanfoldRequestsUnauthorized` fires.
  A removal by an invalid edit takes up to 2 s.
- **Missing features that nothing promises:** roles and revocation lists for node certificates, and read scopes per team.
- **Tests:** `TestInvalidAuthFileKeepsOnlyWhatItLists`, `TestCopyInProgressChangesNoPermission`.

# An invalid auth file keeps removed tokens valid (open)

- **Found by** a review of [the security design](security.md).
- **Symptom:** an edit by hand that removes a token and also makes the file invalid revokes nothing. The node logs an error.
  `tokens revoke` fails on an invalid file and never writes one, so a revocation that reports success is not affected.
- **Why it stays** (reasoned; neither option was built): refusing all tokens would turn a typo or a half-copied file into 401 for every service, and SDKs drop those spans.
  Keeping only the hashes that still occur in the text does the same for a truncated file. Both break the documented promise that a node keeps its previous tokens.
- **Missing features that nothing promises:** roles and revocation lists for node certificates, and read scopes per team.
- **Test:** `TestKnownBugInvalidAuthFileKeepsRemovedToken`, expected to fail.

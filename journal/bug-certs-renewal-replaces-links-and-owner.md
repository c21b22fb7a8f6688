# A renewal replaced symbolic links and file owners

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After `certs create`, a node kept its old certificate, or could not read the new one.
- **Cause:** It renamed new files over the given paths.
- **Fix:** It follows links and keeps owner and mode, as the token commands do. It skips unchanged files.
- **Cost:** A key or certificate with hard links, or a dangling link, is refused.
- **Test:** `TestRenewalFollowsLinkAndKeepsMode`.

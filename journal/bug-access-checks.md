# A revocation through a link had no effect, and gRPC ignored the allowed hosts

- **Found by** independent testers (models) of recovery and of the input limits, with `revoke_replaces_symlinked_auth_file` and `grpc_ignores_allowed_hosts`.
- **Symptoms:** `tokens revoke` succeeded while the token stayed valid. Port 4317 accepted an authority that port 4318 refused.
- **Causes:** the atomic rename replaced the link instead of its target. The gRPC path called only the token half of `Guard`.
- **Fix:** updates resolve symbolic links before they lock and replace the file, and refuse a file with hard links. Both transports call
  `Guard.AuthenticateHeaders`, each with the guard of its own listen address.
- **Cost:** a gRPC client that reaches a loopback port without tokens under another name needs `--allowed-hosts`.
- **Tests:** `TestRevocationFollowsSymbolicLink`, `TestUpdateFailsIfItWouldDetachALink`, `TestAuthorityMustBeAnAllowedHost`.

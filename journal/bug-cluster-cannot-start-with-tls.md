# A local cluster could not start with TLS

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** With `--node-flag=--tls-dir=DIR`, the command stopped its nodes and exited with 1.
- **Cause:** It called its nodes without TLS.
- **Fix:** It uses HTTPS and the CA in that directory.
- **Cost:** None.
- **Test:** `TestTLSDirectoryArgumentSelectsHTTPS`.

# The auth file's second YAML document was ignored

- **Found by** an independent tester (a model) of the clients, with `auth_file_ignores_second_document`. Release 0.3.0 has it too.
- **Symptom:** after two auth files were concatenated, the second's tokens got 401, and `tokens create` deleted them.
- **Cause:** only the first document was decoded.
- **Fix:** a further document that is not empty is an error. Accepting its tokens instead would activate credentials that have had no effect.
- **Cost:** a node does not start with such a file.
- **Test:** `TestAuthFileHasOneDocument`.

# Lint failed with the cached findings of another clone

**Found by** CI, which refused a commit with 94 findings although `.ci/run` had passed on it in another clone of the same machine.

**Cause.** golangci-lint caches findings by a package's contents, with absolute paths, and applies `source` exclusions and `nolint` comments afterwards by reading those paths.
The first clone had been deleted, so none applied.

**Fix.** `make lint-go` keeps the cache inside the clone, under the clone's path, so a copied or moved clone gets a new one too. Each clone pays for one full analysis.

**Check.** Linting one copy, deleting it and linting a second gave the same 94 findings with a shared cache, and none with its own. No Go test covers the Makefile.

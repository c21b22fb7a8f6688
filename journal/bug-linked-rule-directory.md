# The rule commands skip a linked directory, and `--prune` deletes its rules

- **Found by:** an independent tester (a model) of the clients. Release 0.3.0 has it too.
- **Symptom:** a ConfigMap volume with the item `billing/rules.yaml` has a symbolic link `billing`. `rules check` and `rules test` passed without it,
  and after `rules apply --prune` its rule counted 0 of 50 spans.
- **Cause:** `fs.WalkDir` follows no link, and a link to a directory has no `.yaml` name.
- **Fix:** `directoryWalker` follows links and reads each directory once, so a cycle or `current -> v2` repeats no rule.
  A broken link is an error, because its target may be a directory of rules.
- **A follow-up,** found by an independent tester (a model) of this fix: a test in a linked directory resolved `../common.yaml` beside the link, and so read another file.
  It now starts at the link's target (`TestRuleFilesAreRelativeToTheLinkTarget`).
- **Cost:** a broken link, or a link to unrelated YAML files, must be removed or get a name that starts with a dot.
- **Test:** `TestReadFilesFollowsDirectoryLinks`.

# Meta nodes without free inodes had no quorum after a restart

- **Found by** an independent tester (a model) of the operator's tools, as a lead. `meta_restart_without_inodes` shows it.
- **Symptom:** meta nodes whose file systems had no free inodes restarted, and formed no quorum. Without one, a shorter retention could not free any.
- **Cause:** each restart creates a second etcd directory, and the reserve held only bytes for it.
- **Fix:** a serving member keeps 32 empty files. It deletes them when it starts or rejoins with fewer inodes free, and creates them again afterwards.
- **Limits:** as with bytes, another program can take what is released. A member that has not yet served with this release has no such files.
- **Test:** `TestInodesAreReleasedOnlyWhenScarce`. The whole restart needs a mount, so only the script covers it.

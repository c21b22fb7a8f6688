# A reused data directory kept the origins of its previous cluster

- **Found by** an independent tester (a model) who read the salvage's code. A unit test confirmed that the files remained.
- **Symptom.** A directory without data, as after a drain, may join another cluster. A salvage there would search the previous cluster's bucket directory, and wait if that was deleted.
- **Cause.** Nothing removed the `origin-v1-` files when the directory was bound to other metadata.
- **Fix.** `nodeid.Binding.Confirm` removes them and the `worker-v1-` files, unless the new metadata lists the node or one of its objects.
- **Test.** `TestDirectoryForgetsOriginsOfAnotherCluster`.

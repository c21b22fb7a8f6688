# `cluster` and `certs create` dropped settings

**Found by** an independent tester (a model) of the operator's tools (`config_joins_node_flags`), and by a review of earlier issues.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The list `node_flag` of a `--config` file became one flag | Every list was joined with commas, which this flag does not split | Use each flag's own separator, or pass the list | `TestConfigFileListWithoutSeparator` |
| `cluster --node-flag=--auth-file=FILE` failed to authenticate | It read no token | It reads `--token-file` and `SPANFOLD_TOKEN`, like the other commands | `TestClusterCommandStartsWithAuthentication` |
| The documented renewal dropped the load balancer's name | A certificate had only the names in the current command | Without `--extra-name`, it keeps the previous certificate's names | `TestRenewalKeepsExtraNamesUnlessReplaced` |

**Cost:** to drop all extra names, delete the host's certificate before renewing it.

# 50,000 rules, and a change every minute

| Target | Result |
|---|---|
| 50,000 rules are accepted | Met, if they have at most 100,000 fields in `by` together. That limit is unchanged |
| A change every minute never fills etcd | Met by design: etcd holds one result retention, an estimated 0.8 GB at 400 days, or 2 GB with 50,000 rules. Simulated with a retention of a minute |
| Queries with 400 days of such changes | **Not measured.** After each change a query node still lists all activations and definitions of the retention |

50,000 generated rules compress to 1,481,739 bytes, and a set had to fit in 1 MiB of one transaction. [No set was ever deleted](bug-rule-sets-fill-etcd.md).

## Large sets

| Option | Result |
|---|---|
| Raise etcd's request limit | Rejected on paper: every external etcd would need a new flag. |
| Store each set as an object | Rejected on paper: a collector could not start, and no rule could be suspended, without two particular workers. |
| Write parts first, and commit their hash | Chosen. Only a whole set has parts, so a small change is still one transaction. |

Four other costs grew with the product of rules and changes:

- Every node read the whole chain of deltas at each change: 1.5 MB per collector. It now keeps its newest set, and reads the delta of about 130 bytes.
- A whole set after every 128 deltas would add 12 KB to each change, or 7 GB in 400 days. The chain now grows with the set, which leaves 2 KB.
- Query nodes parsed every definition again after each change, and kept 400 KB for each set that they had read. They reuse the definitions, and keep the difference from a shared list.
- An interim set was refused above 1 MiB, so a suspension would have waited for a pending change. Interim sets are now planned once per apply, because an attempt must fit between two ticks.

One run, on a busy machine: 3 collectors on 2 cores, 3 workers on 2, and 10,000 spans/s.

| With 50,000 rules | Seconds |
|---|---|
| Apply all; until the collectors hold the set, with `--rollout 0s` | 6.8; 4.1 more |
| Apply one rule; until the collectors hold it | 4.2; 1.8 more |
| The same with an interim set | 6.6; 1.4 more |
| `rules status`; `rules history`; a backup | 0.5; 1.6; 1.1 |

A collector took 250 to 320 MiB. Where the 4 s of a small apply go was not measured.

## Old sets

| Option | Result |
|---|---|
| Delete the sets whose results have expired | Rejected: released documents promise a rollback to every set. |
| Move every ended set to objects | Rejected on paper. Every query would then need those objects, and the loss of two workers would make uploaded results unreadable. |
| Move the sets whose results have expired | Chosen. Only the history, rollbacks and backups read an archive. Its loss loses no result. |

An archive holds the metadata's own keys and values, so one wrapper of the store gives them to the existing readers.

A definition is deleted with the last set that has it. Finding that set exactly would read the whole retention. Instead a definition stays if the first retained set has it, or if it was written after that set.
That is wrong for an interim set, which can take a definition from an older set without writing it, so the sets that were applied before the archived ones ended are read too. `TestDeletionRetainsTheVersionsOfLaterSets` fails without that.

## What remains

- Sets leave only once some results have expired, so a cluster without any results keeps them all.
- A restore writes all sets to etcd before they are archived again, and their definitions then stay.
- Archives are not uploaded to object storage.

# Packing the catalog into pages

| Target | Result |
|---|---|
| etcd holds the catalog of 12M spans/s, with 14 days of traces and 400 of results | Met: 4.0M entries in a file of 148 MB. 2.4M [had taken](maintenance.md#etcd-at-24m-keys) 964 MB |
| Its size is independent of the retention | **Missed.** It grows by 31 bytes per entry, where an entry took 400. The quota of 8 GiB has room for over 200M |
| The preload takes at most 2 minutes with 144 partitions | Met: 41 s with one meta node. Not measured with three |
| A drain or removal does not hold the whole catalog | Met, unless the removal loses data: 1.8 s and at most 316 MB. It still reads every page |
| A backup does not | Partly. The query node holds it compressed, and the client decodes the whole manifest. Not measured |

All figures are single runs on one 32-core virtual machine with a load average of 40 to 60.

## Problem

A partition at its rated load adds a block of 128 MiB each minute, and with a bucket one results object each hour. That is 28,000 entries, and 4.0M for 144 partitions.
At the measured 900 bytes of memory per key, each meta node would need 3.7 GB.

## Options

| Option | Outcome |
|---|---|
| Larger objects | Rejected on paper. Merges, repairs and uploads hold an object in memory, so that gains a factor of 2 to 4. Uploaded results are never merged |
| Manifests in immutable objects | Rejected on paper. It is the only real bound. But an audit, a salvage and every query would depend on a worker or the bucket, the proofs of garbage would need a second source, and a lost manifest would lose all that it lists |
| Compressed pages in etcd, below the store's interface | **Chosen.** No reader or writer of the catalog changed, and neither did a proof |

The [format](../docs/formats/catalog-pages.md) keeps each entry's revision, so a comparison means what it did. A page's key follows those of its entries, so a range needs only a later end.
For a recent range that end is in the future, and adds nothing. A commit first assumes that no page exists, and reads only after a conflict. Writes that add objects involve no page.

Packing only what is older than the followers' 25 hours would have spared the watch its translation. A step of the clock would then have removed results from their snapshots, so the watch hides moves at any age.

| With 144 partitions | Entries | Keys | Database | Meta node's anonymous memory |
|---|---|---|---|---|
| Before, on a meta node that was also a worker | 2.4M | 2.4M | 964 MB | 1.2 GB |
| After | 4.0M | 65,520 | 148 MB | 91 to 156 MB |

The preloaded entries have random names, but no sizes, span counts or holders. Real pages will be larger; that was not measured.

**Costs.** The expiry of a packed block rewrites a page of about 5 kB, which every follower receives: by estimate 1.6 MB/s with 144 workers. A repair gives each moved entry its own key until the next full read of compaction.
An upgraded cluster packs up to 508 entries per collection and partition every 30 s. Blocks without a time in their key, as from release 0.1.0, are never packed.

`TestPackingChangesNoReadCommitOrWatch` compares random transactions with a model, while another client packs between any two calls.

## Drain, removal and backup

A drain reads four scopes at a time at one revision, and decodes only the entries whose bytes contain the node's ID. A removal first asks only the other holders of those objects, and reads the whole catalog only if one lacks a copy.

A backup's transfer outlasts etcd's history of 2 minutes, so it must read everything first. Its request named every present object, which exceeded the body's limit of 32 MiB from about 400,000 objects on, below the reference size.
Above 100,000 it now sends hashes. A manifest still has at most 1 GiB, which is about 4M entries; a larger catalog is refused before the transfer. One manifest per partition would remove that limit and the client's memory.

## What went wrong

The first backup of this kind listed no blocks in its snapshot. The selection of span counts reads those, so a restored trace of single spans was `incomplete`. A simulation test caught that.

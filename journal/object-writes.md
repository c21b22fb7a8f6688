# Placing and writing the copies of an object

**Decision: prefer the caller's zone, measure free space once a second, and keep ordinary writes to new files.**

## Placement

Copies and reads ignored the caller's zone. The first copy now stays in it, and a read prefers a holder there. By computation,
with three zones and many workers, a byte of an output crosses zones 1.33 times instead of 2; with three workers, instead of 1.67.
A block's first copy is on the worker that wrote it, which also compacts and forwards it.

Every partition reads a part of an output, so no pair of holders is near all its readers. One object per reader's zone would
reach 1.0 crossings, with three times the files, fsyncs and catalog entries. It was not built.

## Free space

A `statfs` before each write cost 0.3 µs per span in the profile of the fleet shape. A measurement now admits the writes of the
next second, up to 1/32 of the headroom, and only from the space above the reserve. A nearly full disk is still measured at every
write. If another process fills the disk at once, a node overshoots by at most that 1/32.

## Page allocation

Object writes cost 1.7 µs per span in that profile, mostly page allocation. A script wrote, synced and renamed files on ext4, and
read every second one. These are the CPU µs per file of three rounds, on a busy 2-core virtual machine.

| | 64 KiB: write | 1 MiB: write | 1 MiB: reads |
|---|---|---|---|
| New file | 445, 400, 480 | 928, 3,207, 4,493 | 184, 205, 310 |
| `O_DIRECT` | 378, 486, 483 | 584, 579, 742 | 485, 434, 449 |
| Overwriting an old file | 337, 444, 481 | 643, 425, 649 | 251, 290, 227 |

The first round probably reused pages that the guest had just freed, while the later ones faulted on the host. Without those
faults direct I/O gains nothing, and it sends every first read to the disk. Overwriting gains a third or more, but needs truncation,
and a pool of garbage files that counts as free space. Neither has been measured in a cluster.

After the column formats, writing objects is 1.3% of the fleet shape's kernel profile, so neither option is kept.

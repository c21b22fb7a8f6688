// Package search scans trace blocks: for the traces that match a filter, for tag names and values,
// and for rule previews. A query node selects the blocks, and a worker that holds a block scans it.
//
// # Time range
//
// As in Tempo, a trace is in the range if the time from its first start to its last end overlaps it. The matching span
// may lie outside. A search first scans the blocks whose spans end in the range. If it needs more traces, it scans the
// nearest other blocks: within 24 hours, until 15 s have passed, and up to 256 MiB or half the size of the range,
// whichever is more. A block in object storage counts with four times its size, and at least 8 MiB. A range that is
// newer than all such blocks reads none, so it does not depend on the bucket. Of the traces whose matches are all
// outside the range, a search examines the nearest 1,000. The response has a warning if any of these limits, other than
// the 24 hours, omitted a block or trace.
//
// # Tags
//
// The lists are suggestions for editors. A listing starts no more blocks after 2 s, and leaves a block after 25,000
// matching spans without a new tag; it then has a warning. Empty texts and those over 1 KiB are omitted.
//
// If the tag and q use only resource and instrumentation fields, the values are listed without reading spans. That list
// covers all of each block that overlaps the range.
//
// # Previews
//
// A span's weight depends on why it is stored:
//   - error, rule: 1.
//   - sample: 1 / --sample-ratio: 33.3 by default.
//   - rules_unavailable, cardinality: 0, because the sample already represents these spans.
//   - out_of_window: 0, because no rule counts them.
//
// A preview scans whole partitions until their blocks reach 256 MiB, and divides the weights by the share of the
// partitions that it scanned. The cost limits of a search apply.
//
//   - A rule that matches fewer than about 100 healthy traces in the range may show no match. Use a longer range.
//   - The standard error treats a trace's parts in different blocks as separate traces, so it is too low for long
//     traces.
//   - Unseen groups are extrapolated from the numbers of groups seen in exactly one and two traces. That is accurate
//     for a few frequent groups and for one group per trace, and too low for a long tail, such as customers.
//   - Above 4,096 groups over all windows of the range, both group counts come from a hash sample of the groups.
package search

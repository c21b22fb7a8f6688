# One procedure for the full-size run

**Met:** one script runs the brief with its schedule, checks it, and prints the table of where the time goes. **Not automated:** cutting off a zone and destroying a machine, which depend on the network and the provider.

## The problem

The runs of [release 0.4.0](full-size-0.4.0.md) needed six scripts outside the project, one of which decoded the metadata by itself, and none of their results was checked.

| What went wrong | Change |
|---|---|
| A generator fell behind and never wrote its ledger | Ledgers are replaced every minute |
| The check needed the last seal, 12 minutes after the traffic | `check --sealed-only` checks the windows that have sealed, during the traffic |
| The generator kept sending to a dead zone, so its p99 was its own timeout | `--ejection-timeout` |
| A worker never started, and nobody noticed | `apply-rules` waits for every node, not only the collectors |
| Events were typed by hand, at uneven times | Every machine follows the same `schedule` from the start time |

## Options

**Timing the phases.** The nodes' histograms of each step's delay give quantiles over all flushes of a period, but not the last partition of each flush, nor which node that was.
The observer therefore follows the metadata with the product's own watch, and has no decoder of its own. What a step waits for comes from the nodes' counters, instead of from goroutine samples.

**Health checks.** Polling `/readyz` would need 600 more connections per generator, and a third address per collector. The generator instead ejects a collector that has failed, or has acknowledged nothing for 2 s, and probes it
with one real request every 4 s. Without that, a silent zone collects 10 s of a third of the requests: 133,000 at 2M spans/s, each with its own connection. An ejected collector's hosts are spread by a hash. The next collector in the
list is always in the next zone, which would get twice its load.

The table's acknowledgment figures are those of first attempts. Retries would measure the client's timeout.

**The order of the faults.** The machine is destroyed last. Its copies are repaired only after 5 minutes, so a zone that is cut off before then would hide the other copy of some objects, which is beyond the promise of one failure at a time.

# Refusals and connections of the exports

- **Met.** A backend that refuses requests above 500,000 bytes gets 600 of 600 traces; release 0.4.0 delivered 0. A refused trace or window blocks no later one. An hour with a wrong token loses nothing.
  Two addresses of a name get 120 requests each. Two clusters that write 3 and 5 to one Prometheus sum to 8, instead of 3.
- **Missed.** A sample that always gets a 5xx still blocks its partition until it expires, because remote write requires that retry, and Mimir sends it while only some of its ingesters are down.
- **Not measured.** Mimir, Thanos and Tempo as running backends.

## Problem

An export repeated every refusal that it did not recognize, unchanged and on the same connection. An independent tester (a model) reproduced that from reports about similar systems.
But OTLP's own rule, to drop the data after any status that is not retryable, loses everything during a wrong token.

## Options for a status with an unknown cause

| Skip an item that is refused alone | Result |
|---|---|
| At once, as OTLP says | A wrong token loses all data |
| If an empty request succeeds, as for status 400 | A Collector accepts empty requests while its own backend fails |
| If other real data succeeds | There may be none, and a later sample would put the refused one out of order |
| **If a synthetic probe succeeds** | Chosen. It costs 4 probes in the backend and 7.5 s per skipped item. [A small probe did not suffice](bug-export-skips-traces-of-overloaded-backend.md) |

Probe and item must not simply alternate: with two servers used in turn, every item could go to the broken one. So round n sends the item n times.

A size limit can also look retryable, as a reset connection or a 429. Halving after every failure would shrink requests during an outage or a limit on the request rate, so it needs three failures and an accepted empty request.

Treating 409 as invalid data ended the blocking, but Thanos also sends it for a window that is too old. Isolating 16 groups of each of 1,400 rules would take about 100,000 requests per window, so probes with that timestamp and a later one decide first.

## Connections

gRPC's round-robin policy covers only gRPC, and keeps a connection that answers with errors. One pool serves all three protocols instead: a client per address, replaced after a failure.
A refusal of data replaces at most one per second, because isolating an item causes about 12.

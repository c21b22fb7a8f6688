# A commit interval of 210 ms for light traffic

| Target | Result |
|---|---|
| Less CPU time at 3,333 spans/s per collector | Met: 0.89 of the cost in the steady state, by this change alone |
| A client that waits for each reply is no slower | Met once it is detected, which takes 2 to 6 requests. Missed behind a proxy that mixes clients, or with [varying pauses](bug-variable-reply-gap.md), for requests below 512 spans of a light client whose first resource varies, or that follow a pause of over 200 ms |
| Acknowledgment p99 under 0.5 s with 600 collectors | Met in one run on separate machines: 0.36 s, against 0.34. With 12 collectors it rose from 104 to 244 ms |

## Problem

A commit cycle costs about 0.7 ms whatever it holds, which at 70 ms is 2.9 µs per span of a typical collector ([profile](hot-path-0.4.0.md)).
But an SDK has one export in flight, and the Collector's exporter 10, so a longer interval divides their highest rate.

The pacer's probe finds such clients only if they dominate a collector's bytes. Beside light clients they got one request per interval.

## Design

`--batch-interval` is 210 ms. Everything that applied to 70 ms still applies to its third, the *short interval*: the probes, and the halving under load.
All batches are at multiples of the short interval on the wall clock, so peers still share their syncs. The short interval applies:

- while a batch of the whole interval would exceed about 1.2 MB;
- for 3 s after a start, an idle second, or a probe that gained;
- to the next batch, if a connection is in a handshake or an upload. That also covers a client that connects for each request;
- for two intervals after a request of 512 spans. An SDK sends that many only when its queue fills, and the count passes through proxies;
- for two intervals after a request whose first resource has had no gap above 1.5 intervals for about a second;
- while a connection's client counts as waiting.

**Detecting a waiting client.** The process sleeps while requests arrive, but the kernel records the times of each socket's latest input and output (`TCP_INFO`).
A waiting client sends at a constant gap after the reply, and then nothing. Two gaps below 15 ms in a row, or five equal ones, hold the short interval for 1 s.
Then one long interval tests the client again. Each confirmation multiplies the hold by 4, up to 64 s, so such a client loses 140 ms a minute. The system call takes 0.4% of a collector's CPU time.

Independent clients match by chance. With Poisson arrivals of 67 requests/s in all, the short interval applies for this share of the time (simulated):

| Connections | 1 | 4 | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|---|---|
| Share | 0% | 0.5% | 4.9% | 8.5% | 6.0% | 2.5% | 0.2% |

## Measurements

One simultaneous pair against commit 10e299f on a busy machine, with 12 collectors and 40,000 spans/s: **14.7 against 16.5 µs per span** in the steady state.
The acknowledgment's median rose from 44 to 110 ms. Larger records made parsing dearer, from 1.6 to 2.0 µs, because their dictionaries leave the CPU cache.

Requests per second of one waiting client, on a collector that also has 2,000 spans/s from independent clients. Two simultaneous pairs of 30 s, at a load average of 90 on 32 cores.
One request per 70 ms would be 14.3 for each consumer. Anything above comes from probes that succeed by chance, which is why the runs differ so much.

| Client | 10e299f | Now |
|---|---|---|
| gRPC, one export of 512 spans | 95; 59 | 80; 62 |
| gRPC, one of 100 spans | 84; 22 | 41; 15 |
| HTTP, one of 100 spans | 20; 17 | 54; 38 |
| gRPC, 10 consumers | 757; 144 | 743; 351 |
| HTTP, 10 consumers | 525; 381 | 488; 465 |
| gRPC, 100 ms of work between requests | 7.0; 7.0 | 6.8; 6.8 |
| gRPC; HTTP, with a connection per request | 41, 34; 49, 43 | 38, 34; 48, 44 |
| Alone on the collector: one; 10 consumers | 149, 131; 1,180, 940 | 140, 122; 1,250, 1,005 |

The client with 100 ms of work loses 3% in its first 30 s, to its detection and three tests.

**Behind a proxy.** One gRPC connection carried a waiting client with 100 spans per request, and 67 independent requests/s of 670 other resources. No real proxy was used.
Requests per second of the waiting client in runs of 30 s, with the versions running simultaneously. Two clusters of the middle column did not start.

| Client | 10e299f | Without the rule for a frequent resource | With it |
|---|---|---|---|
| No pause | 184, 233, 236 | 4.8 | 203, 203, 222 |
| A pause of 100 ms | 7.2, 7.2, 7.2 | 4.8 | 7.1, 7.1, 7.2 |
| A pause of 250 ms | 3.6, 3.6, 3.6 | 2.4 | **2.4, 2.4, 2.4** |
| No pause, and another resource in each request | 181, 191, 202 | 4.8 | **4.8, 4.8, 4.8** |

The last two rows missed the target. Probes now continue during the long interval, every 18 s at most, and the last row has 184, 200 and 214, in three later runs without a simultaneous control.
A probe gains only if the client could double the collector's traffic, so a lighter client with varying resources still gets 4.8 instead of 14. The rule also gives the short interval to an independent sender with several requests a second.

The default stays at 210 ms despite these misses. It saves every fleet a tenth of its CPU time, and the changelog gives the flag for the clients that remain slower: those that pause between requests, and light ones with varying resources. Only 70 ms would meet the target without exception.

## Options not built

| Option | Why not |
|---|---|
| 250 ms | By the cost of a cycle it saves 0.2 µs more, and leaves 40 ms less of the p99 target. The flag accepts it, with a short interval of 62.5 ms |
| Commit early for any request that closely follows a reply | With 67 requests/s on one connection, half of all intervals would have one by chance |
| Probe each connection's rate | A light connection has under one request per interval, so a probe measures noise |
| Count connections that have input in each batch | gRPC clients answer each reply with a PING, and a busy independent client always has input |

# Assumptions about gRPC, OTLP, remote write, S3 and clocks

Sources read: grpc-go 1.85.0, OTLP proto 1.11.0, Prometheus 0.316.0, minio-go 7.4.1 and grpc-js 1.14.7. "Notes" are the project's
earlier summary of the specifications. Mimir, Thanos, VictoriaMetrics and grpc-java were read in source excerpts and issue threads, and not run.

| Assumption | Checked in | Verdict |
|---|---|---|
| **gRPC** | | |
| `WriteStatus` is safe from a timer, and interrupts a read | `writeStatus`, `finishStream` | Holds: it locks `hdrMu` and cancels the stream's context. Later calls do nothing |
| Reading a message in parts keeps flow control correct | `Stream.read`, `inFlow` | Holds: each read consumes the window that it added. The connection window is refilled on arrival, so only stream windows bound unread frames |
| A handler need not call its decoder | `wrapUnaryHandler`, `processRPC`, `compress` | Holds. The response's compressor is chosen, and an unknown encoding refused, before the handler. An empty response is not compressed |
| No public API has the same memory bound | `processRPC`, `tap.Info` | Holds: `RecvMsg` buffers the whole message first, and the tap sees no length. `ServeHTTP` would replace the transport; its cost was not measured |
| The tap refuses with its own status before data is buffered | `http2_server.go` | Holds |
| `MaxConnectionAge` fails no call | `keepalive`, `outgoingGoAwayHandler`; grpc-js against a 100 ms age | **Wrong; now off by default.** Over 181 connections, 11 of 86 calls of 6 MB failed, and none of 3,288 of at most 200 KB. grpc-js buffers 1 MiB for a transparent retry, and its OTLP exporter does not retry (notes) |
| An oversized message is reported as `larger than max` | `rpc_util.go`; grpc-java's deframer | **Fixed** for Java's text |
| **OTLP** | | |
| Field numbers and wire types | Generated code; notes for fields 17 and 1000 | Hold |
| Retryable statuses, `RetryInfo`, `Retry-After`, partial success, 64 MiB, empty requests | Notes | Hold in the receiver and the exporter |
| JSON: hexadecimal IDs, integers as strings or numbers, unknown keys ignored | Notes | Hold |
| A backend decodes every span that we accept | A grpc-go server with generated code | **Fixed.** Invalid UTF-8 gave `INTERNAL`, which stopped the partition |
| Only a URL's user information is secret | `url.Error` | **Fixed.** Errors quoted the query |
| **Remote write** | | |
| Prometheus answers 400 for old, out-of-order and changed samples, and rolls the request back | `write_handler.go` | Holds. It drops a series with invalid labels silently, but ours are valid UTF-8 with unique names |
| Repeating a series' newest sample succeeds | `memSeries.appendable` | Holds, so halving is also safe after Mimir's partial writes |
| 429 and 5xx may be retried | Notes | Holds |
| Invalid data gets 400 | Thanos `isConflict`, issues 3913 and 6158 | **Fixed.** Its 409 stopped the export. One without a cause is still retried |
| The first 200 characters give the cause | Mimir's ingester errors, issue 10829, pull request 8262 | **Fixed.** Its error ID comes later, so old samples were skipped. `too-far-in-past` and `-future` were unknown |
| The phrases occur only as causes | Mimir issues 1908 and 2424 quote the series | **Fixed.** A label value with `out of bounds` stopped the export |
| 400 followed by an accepted empty request means invalid data | VictoriaMetrics issues 100 and 11272 | **Fixed.** vmauth answered 400 for a slow upload, so the item is sent once more |
| **S3** | | |
| A listing is complete or fails | `listObjectsV2` | Holds, with our check of the context |
| A listing takes under a minute | 1,000 keys per page | **Fixed.** The timeout is per page |
| Retries cover `SlowDown`, 429 and 5xx within our timeout, and rewind the body | `executeMethod`, `retry.go` | Holds. Redirects are not followed |
| A put is one request with a checksum | `PutObject`, `newRequest` | Holds (`Content-MD5`). Our chunk checksums catch a server that ignores `Range` |
| The region is discovered at the first request | `privateNew`, `getBucketLocation` | Holds. An AWS host name gives it without a request |
| Credentials last as long as the process | `FileAWSCredentials` | **Fixed.** The file is read for each request |
| No default contacts a metadata service | `pkg/credentials` | Holds: only the `IAM` provider has those addresses, and nothing constructs it. A file can itself ask for SSO or `credential_process` |
| Listings are strongly consistent, as retention claims require | Notes | Holds for AWS; unverified elsewhere |
| **Clocks** | | |
| A clock step does not move the floor, from which retention counted | `advanceFloor`, simulation | **Fixed.** A forward step that outlasted the lateness deleted data on disks and in the bucket |
| Cluster time is the time of storage | Simulation | **Fixed.** Data stored during a backward step expired when the clocks returned |

**Retention clocks.** Limiting the floor's rate would still delete early, and would never catch up in a cluster created with a clock
at 1970. Each retention instead has a clock of coordinator uptime plus an offset, which follows the cluster time only as far as a whole
retention period has confirmed. The cost is that downtime delays deletion. The admission floor still follows a lasting forward step, and does not return.

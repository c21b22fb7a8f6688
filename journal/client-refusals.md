# Moving clients off a refusing collector

> Superseded in part: [our own server](unary-server.md) has replaced those of grpc-go and net/http.

A TCP load balancer chooses a node once per connection. A drained collector answered `UNAVAILABLE` on the same connection for
ever, and HTTP keep-alive clients got 503 in the same way. An SDK makes two to five attempts in 10 s, so the first refusal
must already end the connection.

| Option for gRPC | Result |
|---|---|
| `MaxConnectionAge` | Rejected earlier: it ends healthy connections, and grpc-js loses large calls in that race ([assumptions](assumptions-protocols.md)) |
| Close the socket | Not built. It fails the calls in flight, whose spans may be durable |
| Replace the `grpc.Server` and stop the old one gracefully | Not built. In grpc-go 1.85, `GracefulStop` waits for every handshake before it sends any GOAWAY, so one silent connection delays all by up to 120 s. It also ends all connections for each refusal |
| One server per connection | Not built. It gives up the shared stream workers |
| The transport's `Drain`, by reflection | Not built. It depends on unexported fields |
| Insert a GOAWAY between gRPC's frames | Chosen. It depends only on RFC 9113, and costs one mutex and a walk over frame headers per write |

The frame names the highest stream ID, so the server refuses no call. It is sent only by a node that is refusing, so the
grpc-js race can affect only a call that would probably have been refused.

Four Node.js gRPC exporters behind a balancer lost none of 218 requests during a drain, 12 of them of 3 MB. That was one run, in
which the balancer had already dropped the node.

A GOAWAY does not move a `pick_first` client with several addresses, because its first address accepts the connection again.
Closing the port does. That is done only for a drain, which is permanent: after a long temporary refusal, gRPC's reconnection
backoff of up to 120 s would delay the recovery, and clients would no longer log the reason.

A wrong guess: the poll's `draining` flag is not permanent. The coordinator also sets it for a node that it excludes during a
partial partition, so the poll got a second flag.

The Node.js gRPC and .NET exporters never retry, so each lost a batch per drain. A draining collector now keeps its streams for 20 polls,
and ends each connection with a successful response. Closing idle HTTP connections at once would race with the next request.

`Retry-After: 1` was meant to fit the most attempts into an SDK's 10 s. But the JavaScript exporter also limits their number, so the hint
shortened its retries from 7.3 to 5.2 s. A hint of 2 gives 8 s by calculation. Without a hint, our own tools could not tell a refusal from a timeout.

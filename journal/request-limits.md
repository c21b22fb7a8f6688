# Memory that a request can claim

> Partly superseded: [our own server](unary-server.md) replaces the access to gRPC's transport stream.

**Problem.** gRPC's public API buffers and decompresses a whole message before the handler runs. One connection could
hold 1,024 incomplete messages of 64 MiB outside the budget, without a timeout.

| Option | Result |
|---|---|
| Limit concurrent calls | Small requests need thousands of calls; 64 MiB requests allow four. |
| A counting `mem.BufferPool` | It cannot refuse or name a call, and a dropped buffer never returns to it. |
| Parse HTTP/2 frames in a `net.Conn` wrapper | A second parser, inside TLS, on every read. |
| Read the transport stream from the handler | Chosen. gRPC now shares HTTP's buffer, budget and decompression. It adds a timer per call, and saves the copy after decompression. |

The stream's methods belong to an internal type of gRPC. An interface assertion reaches them, so an upgrade that changes
them fails every gRPC test. `BenchmarkExport/grpc` (client and server, median CPU time of three runs on a shared machine)
went from 78 to 75 µs per request, and from 251 to 232 µs with gzip, both within the noise.

**Amplification after the read.** These sizes are computed from the code, for one request.

| Input | Memory without a limit | Limit |
|---|---|---|
| 33M empty spans | 1.6 GB of digests, and a 297 MB record, above the 256 MiB that a stream's reader accepts | Spans too short for both IDs |
| One span with 33M empty attributes | 800 MB of views in every reader | Children of a span |
| A 1 MiB resource with 100,000 scopes | 100 GB of envelopes in the reducer, again after each restart | Resources counted per scope |
| A YAML mapping with 30,000 equal keys | 450M error messages in the YAML library | Keys and their repetitions |

A limit on all spans would have to be near a million to stay above real use, and a 2 MB request would still claim 48 MB.
Counting only spans outside 28 bytes to 100 kB costs an ordinary span one comparison.

**PromQL timeouts.** `sum_over_time(quantile_over_time(0.5, sin(vector(time()))[1d:1s])[1d:1s])` with a timeout of 1 s
was still running after 4 minutes, because the engine checks its context once per series. The range functions in the
engine's exported table are now wrapped with a check per step.

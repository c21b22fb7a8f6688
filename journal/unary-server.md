# An OTLP server on the framing libraries

## Problem

In the fleet shape, a kernel profile of 6cbe4fe gave 3.9 µs per span to gRPC, HTTP and the client sockets. grpc-go runs three goroutines
for a call, with contexts and timers. Both libraries read until a read fails, and a Go client's bandwidth PING cost one more write per call.

## Design

`internal/server/receiver` uses `Framer` and `hpack` of golang.org/x/net, `http.ReadRequest` and `crypto/tls`. A connection has a reader,
which submits each request to the open group without waiting, and a writer. The poller closes the group when the last reader of its
batch waits again. One read fills a shared buffer, and a short read is not repeated. Timeouts are checked twice a second, without timers.

The prototype parsed in the polling goroutine. That was not built: it needs a coroutine or a state machine per connection, and a pool of
its own for several cores and for large requests. A goroutine per connection gets both from the runtime, for two switches per request.

The last commit with grpc-go and net/http is 4a382b1.

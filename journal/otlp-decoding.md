# Decoding OTLP

> Partly superseded: spans are parsed into [dictionary codes](span-codes.md), and [our own server](unary-server.md) replaces grpc-go.

## Views instead of objects

A span is decoded at least twice: to validate it before the acknowledgment, and to evaluate rules after the hold.
On the 64,151-span OpenTelemetry Demo capture, pdata took 2,098 ns and 43 allocations per span. The scanner took 498 ns
with validation and 303 ns without, and allocates nothing. All figures are from one run on a shared 2-core machine.

The fast paths return a bool and track no position. When one refuses its input, a validator driven by a schema table
reads the request again to find the field path. `FuzzValidate` checks that the two agree, and that pdata reads every
accepted request identically.

## JSON without pdata

The first version converted JSON with pdata. Reading its source (v1.71.0) showed four problems:

- One ID of the wrong length fails the whole request, whereas Spanfold rejects only that span.
- Errors have no field path.
- The JSON decoder recurses into nested values without a limit.
- It has no `Span.type`, so JSON output would lose that field.

The replacement transcodes between `jsontext` tokens and protobuf with the validator's schema table. It is not faster:
8,350 ns per span, against 6,198 ns for pdata's decode alone. It makes 0.09 allocations per span instead of 94.

## Accounting for gRPC memory

gRPC reads and decompresses a whole message before a codec sees it, and its public API does not expose the declared
length. The in-flight budget therefore counts a message only once it is complete. Two alternatives were considered:

- A limit on the calls that are receiving. A few slow clients would block all others.
- Reading from the transport stream through a type assertion. That gives an exact bound, but depends on gRPC internals.

Instead, a semaphore limits concurrent decompressions to the core count, because there a small message allocates much
memory. Many large uploads at the same time can still exceed the budget.

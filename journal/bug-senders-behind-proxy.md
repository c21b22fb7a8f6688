# Load shedding can refuse light services behind a proxy (open)

- **Found by** the developers' [overload runs](load-shedding.md): a light service had 17 of 844 requests refused. Nothing acknowledged is lost.
- **Cause:** with zstd, snappy or a Collector's gzip, the service name is not in a prefix that is cheap to decompress, so the sender is the client's address.
- **Failed attempt:** `FindSender` decompressed up to 512 KiB when the prefix had no name. The test below then passed, but in a microbenchmark with a Collector's batch of 512 spans,
  each refusal took 544 µs instead of 23 with gzip, 156 instead of 0.2 with zstd, and 84 instead of 0.2 with snappy, on a collector that refuses for lack of CPU time.
  It also charged a batch of 62 light and 450 heavy spans wholly to the light service, which would get that service's own requests refused. No overload run was made.
- **Proof for mixed batches:** OTLP can ask for a retry only of a whole request, and spans rejected in a partial success are never sent again.
  If every batch holds both services and their rate exceeds the capacity, the collector must refuse light spans too, or lose heavy ones.
  This does not cover a proxy that keeps the services' requests separate.
- **Test:** `TestKnownBugServicesBehindAProxyShareALimit`, expected to fail.

# The connection age made the Node.js exporter drop batches

- **Found by** an independent tester (a model) of the clients, with `connection_age_drops_node_export`.
- **Symptom:** a healthy cluster made the stock gRPC exporter drop 900 of 4,510 spans with "Stream refused by server".
- **Cause:** after a GOAWAY, nghttp2 refuses the streams that it has queued but not sent. grpc-js repeats only those below 1 MiB, and the exporter never retries.
  [The earlier trial](unary-server.md) had no overlapping exports.
- **Fix:** a connection whose user agent names grpc-js has no age limit. The server cannot see a queued stream, so no timing of the GOAWAY is safe.
- **Cost:** these clients move to a new collector only when they restart, or their collector refuses requests, drains or stops.
  The GOAWAY of those events can still cost them such a batch, [but rarely](bug-drain-drops-node-export.md).
- **Test:** `TestAgeLimitExemptsGRPCJS`.

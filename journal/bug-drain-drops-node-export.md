# A drain can make the Node.js exporter drop a batch (open)

- **Found by** an independent tester (a model) of the clients and connectors, with `drain_drops_node_export`.
- **Symptom:** in 4 of 5 drains, the stock gRPC exporter dropped 450 or 900 of 18,040 spans with "Stream refused by server". None was acknowledged.
- **Cause:** [grpc-js loses a call above 1 MiB](bug-connection-age-drops-node-export.md) that it starts while a GOAWAY is unread. A drain sent one with each response, also while the client's event loop was blocked.
- **Partial fix:** a draining collector sends grpc-js a PING, and the GOAWAY only after the acknowledgment, which shows that the client is reading. Five drains then lost nothing, but on a busy machine 2 of 11 lost a batch.
  The GOAWAY of a stop, or to an idle client of a refusing collector, waits in the same way, as does one to a gRPC client that has made no call and so has no user agent.
- **Undone:** the same wait after a refused call. An independent tester (a model) showed that the SDK then sent its next batch to the refusing collector, and dropped 1,024 spans instead of 512
  (`TestRefusedCallEndsGRPCJSConnectionAtOnce`).
- **What stays:** a client that blocks within one round trip after its acknowledgment, and then starts a large call. Up to the GOAWAY it sends the same bytes as an idle client,
  which must be told to reconnect, so no server can tell them apart.
- **Cost:** these clients reconnect one round trip later.
- **Tests:** `TestGoAwayWaitsUntilGRPCJSReads`, and `TestKnownBugGRPCJSBlocksRightAfterItsAcknowledgment`, expected to fail.
